# An exit that used up its quota left both applications waiting for a minute

Found by an independent model's test of the operator's tools.

**How it showed.** The application's reset came after 55 s and the server's after 60 s.

**Cause.** Exhaustion closed the links, which detaches streams, and the exit then refused every resume.

**Fix.** While the quota is used up, a detached stream expires at once. For 60 s the exit admits resume circuits, on which it reports the streams as gone, opens none and extends nowhere.

The client could have treated the refusal as final, but a middle can forge a refusal. Resetting the streams before closing the links would relay for seconds beyond the quota.

**Test.** `exit_that_uses_up_its_quota_resets_both_applications` fails on the old daemon.

**After.** 0.2 s at both ends; 0.0 s in the control.

**Cost.** Raising the quota within a minute no longer saves the streams.
