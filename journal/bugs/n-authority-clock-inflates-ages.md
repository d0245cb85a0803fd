# A run with a slow clock made every relay older

Found by an independent model's test of the operator's tools.

**How it showed.** After 20 s with a clock 30 days behind and a restart, a sole authority listed new relays as 720 h old (5 of 5 runs).

**Cause.** A list dates no relay after its own time, and the next run adopted the earliest date.

**Rejected.** Ignoring the dates of an expired list: ages must outlast a long stop. Signing the unclamped dates: that misses relays that arrive during the wrong run.

**Fix.** An authority that signs over an hour before its last list saves the earlier dates in `clock-steps.json`. When its clock returns, they are the lower bound of adopted dates.
A step that lasts 3 days counts as the correction of a fast clock. A sole authority whose very first run has a slow clock has no evidence of it, and still inflates the ages of that run's relays.

**Test.** `clocks::restart_after_a_clock_that_was_behind_inflates_no_age`. The script gives 0 h.

**Open.** After a slow first run, the authority's disk looks as it does after a long stop, which must keep the ages. Only the relays saw the right time, and they gain from a false age.
`first_run_with_a_clock_that_is_behind_inflates_no_age` reports it. The fix also caused [a regression](n-fast-clock-resets-ages.md).
