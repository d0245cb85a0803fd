# The testnet passed a run in which no download resumed

**Found by** an independent model's test. Both middles were killed for 1 s, and their new processes hung. Every download was dead for the last 28 s, and all 11 checks passed.

**Cause.** A recovery among overlapping faults, or from a fault of the stream's own end, had no bound, however long ago the faults had ended. P4 left the whole wait out.

**Fix.** `recovery_without_fault` is the longest part of such a wait in which no fault starts and no temporary one is in effect. Its bound is 5 s.

**Test.** `stream_that_stays_detached_after_overlapping_faults_violates_p2`. The independent run now fails with 25.8 s. One run each of nine fault scenarios passes the new check.

**Cost.** A scenario whose lasting faults leave no path has to remove the target. Generated networks remove it with the other bounds on recovery.
