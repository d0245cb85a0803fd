# Requests to a silent host shrank other users' windows

**Found by** an independent model's test. Beside 20 pending connections to a host that drops SYNs, a fetch of 14 kB from 100 ms away took 405 ms instead of 205.
A server that closed with unread input lost all but 4,224 bytes, in 18 of 18 replies.

**Cause.** A window is reserved before its SYN, and only connected streams became idle. So pending ones counted as about to be used, for up to 20 s, against a budget of 30 ms.
Any other user's unanswered requests had the same effect for a second.

**Fix.** A pending connection releases its reservation after 0.5 s; the data path reserves it again if the host answers. And a connection that is part of no burst gets a first flight until unused windows take 90% of their bound.
[A burst](f10-early-close-reply.md#the-fourth-repair-a-queue-per-circuit) may take only half in first flights. Our first draft allowed both 75%, which would have made this bug worse.

**Result.** Beside 3, 20 and 200 pending connections, all 18 replies were whole and fetches took 204 to 223 ms (one run). 200 connected streams that have never been used still leave 4,224 bytes on an unmeasured line, as before: that is the bound for P4.

**Tests.** `a_pending_connection_to_a_silent_host_releases_its_window` and `unanswered_connections_of_one_circuit_leave_another_a_first_flight`.

**Cost.** Up to 21 unused streams hold a first flight on an unmeasured line, instead of 17. That worsens [their wake-up](n-staggered-wake.md).
