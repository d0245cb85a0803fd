# Only one of several parallel requests reached a slow server

Found by an independent model's test of the preceding fixes. [The fix for slow servers](n-false-egress-timeout.md) had missed it.

**How it showed.** Six requests shared a circuit, and the server accepted each after 7 s. Four failed after 16 s.

**Cause.** The first repeat removed the exit's record of the timeout, so the others got 4 s again.

**Fix.** The record applies to every attempt of that circuit for 30 s.

**Test.** `exits::one_silent_host_is_no_blocked_port_and_is_reached_if_it_answers_late` now makes three requests, and fails without the fix.

**After.** The reproduction script and its control pass.

**Cost.** In those 30 s, a new request of that circuit to a dead host waits 16 s at that exit instead of 4.
