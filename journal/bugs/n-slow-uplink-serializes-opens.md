# A slow uplink allowed only five circuits a second

**Found by** an independent model's test of [the fix for slow uplinks](n-slow-client-uplink.md), which introduced it. **Fixed.**

**How it showed.** With `bandwidth_rate = "1.5 Mbit/s"` and 250 ms to the guards, 42 of 200 simultaneous opens failed after 30 s, with "every usable exit is unreachable".
Beside five opens a second, sessions got no standby, and took 1.4 s when their middle was paused.

**Cause.** The pool ran four builds at a time, and a standby only alone. So the round trip set the rate, and the uplink stayed nearly idle.

**Fix.** The number of builds is 40% of the uplink's rate, at 2.5 kB each, times the sum of the shortest recent handshakes. The old numbers are its minimums. A measured queue does not show the rate, so 512 kbit/s is assumed.
An open that times out while others still queue for such an uplink names that as its cause.

| The independent scripts | Before | After |
|---|---|---|
| Failed opens of 200; median, in two runs | 42; 19 s | 0; 4 s, and at most 7.1 |
| Longest round trip, in one run | 1.4 s | 0.66 s |

**Tests.** `builds_behind_a_slow_uplink_are_limited_by_its_rate_and_not_by_their_duration` and `opens_that_time_out_behind_a_slow_uplink_name_it`.
