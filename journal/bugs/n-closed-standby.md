# A transfer whose standby had closed waited for its teardown

**Found by** an independent model's test of the fix for F48. At a draining, full or former exit, which admits no new standby, the second fault stalled a download for 2.8 s.

**Cause.** A transfer reports its stall only once its standby has answered a probe. The circuit's monitor never learned that the standby had closed, and waited for that answer.

**Fix.** A probe request to a closed standby is answered with that fact, and the monitor forgets it. The pool then builds a circuit for the resume.

**Test.** `download_whose_standby_has_closed_is_reported_as_stalled_before_the_teardown`, seen to fail without the fix. The reproduction script's longest gap fell from 2.8 to 0.2 s.

**Cost.** None measured.
