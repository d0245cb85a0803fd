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

## Two regressions and a gap

An independent model tested both repairs. Each result below is one run of its script.

| Symptom | Cause | Fix | After |
|---|---|---|---|
| Beside 16 unanswered requests, another user's second fetch took 526 ms instead of 25 | It waited for room that others held | Only a connection that queued behind a spaced first flight waits for room | None over 300 ms |
| So did a fetch from another host on the same circuit | One queue for all destinations | One for each circuit and destination | 25 to 64 ms |
| 120 connections made during a server's outage later stalled chat for 1.4 to 1.8 s | Each had released its reservation, and kept its 17 kB | A destination that has left a handshake unanswered for 0.5 s gets the least window | 0.22 to 0.34 s |
| With 30 silent requests a second, 17 of 24 replies were still cut at 50 Mbit/s | Any other circuit within 0.1 s made a burst | Circuits are a burst once their first flights take 25 ms of the line | 0 of 12 |

**What failed.** Keeping pending windows reserved, as idle ones, filled the bound: 10 of 12 replies were cut, and chat still stalled for 1.1 to 1.8 s.

**Cost.** Without an outage, a simultaneous push on those 120 streams stalled chat for 0.69 to 1.8 s. Bursts now get only a quarter of a measured line's bound, and beside six unused first flights no buffer is enlarged in advance.
That leaves 0.66 to 1.03 s in 12 rounds, against 0.45 to 1.00 s in 8 before both repairs. In 2 and 3 of those rounds, most pushes were incomplete after 6 s; we did not find out why.
Simultaneous connections to different destinations are now treated like those of different circuits.

**Tests.** `unanswered_requests_delay_no_sequential_connections_of_another_circuit`, one more row of `a_burst_waits_only_until_the_timeout_and_delays_no_other_circuit`,
and `a_destination_is_silent_only_while_an_old_handshake_is_pending_and_none_succeeds`. None was run without its fix. Only the script covers the last row.

## One circuit's requests to many silent hosts

An independent model's test found this regression of `a82e961`. Behind a measured 20 Mbit/s, one circuit sent 50 requests a second to 100 addresses that drop SYNs. Of another user's 24 replies, 21 were cut at 4,224 bytes (0 of 12 before that commit),
and 21 fetches took over 400 ms instead of 210. None was cut with one silent address, or at 50 Mbit/s. The queue's key now includes the destination, so each of those connections counts as a first one, and one circuit exceeds `MAX_FIRST_FLIGHTS_DURATION` for everybody.
At 200 requests a second, its small windows alone would also fill the bound.

**Fix.** Each circuit has its own meters. Only 32 ms of its first flights count toward a surge, which now begins at 50 ms, so its excess shrinks only its own windows.
A circuit whose first flights would take half of the line for seconds gets small windows only up to a fifth of the bound, and then the least.

**Result.** With the script at 20 Mbit/s, 12 of 12 replies were cut before, and 0 of 12 after; fetches took 206 to 221 ms. None was cut at 10 Mbit/s with 200 requests a second either (one run each).

**Rejected by calculation.** A cap on one circuit's pending bytes would give the least window to half of a browser's 30 simultaneous hosts. The slow meter tells such a burst from a flood.

**Tests.** `connections_of_one_circuit_to_many_silent_hosts_leave_another_a_first_flight` was the expected failure. `no_rate_of_one_circuits_pending_connections_shrinks_the_window_of_another` covers 12 to 250 a second.

**Cost.** A flooding circuit's own answers start with 1 KiB. On a busy line below about 7 Mbit/s, one circuit's share and another's first flight can together exceed a surge. See also [F10](f10-early-close-reply.md#the-fifth-repair-three-first-flights-for-a-surge).
