# A guard that reached no middle made its client reset all streams

**Found by** an independent model's test of the core. A configured guard on the client's LAN lost its Internet line for 70 s; or one guard was dead and the other lost its routes. 24 of 24 streams of a healthy exit were reset after 55 s.

**Cause.** Any link to a guard counted as being online, so the 55 s ran although no build got as far as asking the exit.

**Fix.** Time in which the best route fails before the exit counts like [time in which it is full](n-full-routes-reset.md): not at all, for up to 15 minutes, unless two middles find the exit silent.

**Test.** `stream_waits_15_minutes_while_its_guards_reach_no_middle` fails without the fix. In one run of each trigger, 6 of 6 streams resumed when the fault ended.

**Cost.** If the exit has failed too, its streams' resets wait for a working middle.

**Not changed.** The streams stall for the whole fault, although a reserve guard might work. The client cannot tell an isolated guard from failing middles, and no middle may change its guards.
