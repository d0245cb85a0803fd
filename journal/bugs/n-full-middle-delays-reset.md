# One full middle delayed the reset for a silent exit

**Found by** an independent model's test of [the wait for full routes](n-full-routes-reset.md). With one of three middles full, 12 of 12 streams of a paused exit were still open after 72 s, instead of being reset at 55 s.
A killed exit still gave resets within 1.6 s.

**Cause.** Any middle's refusal restarted the timeout, for up to 15 minutes, even while other middles found the exit unreachable.

**Fix.** A refusal counts for nothing while the exit's handshakes go unanswered, two middles have reported failed ones, and the latest report is under 12 s old.
One report is not enough, since that middle's own link may be broken, and a reset would then discard the data of a running exit.
Our first version read the reporters from the circuit breaker, whose entry can expire between two slow handshakes. The test then failed in 22 of 150 runs.

We also suspected that one stream's refusals extend other streams' timeouts. Their time is kept for each exit, so they do only for an exit that is not known to be silent.

**Tests.** `stream_of_a_silent_exit_is_reset_in_time_although_one_middle_is_full` failed before. `stream_waits_for_full_middles_although_another_one_cannot_reach_its_exit` guards the other side.
In one run of the script, 6 of 6 streams were reset after 59 s; refusals before the second report still count.

**Cost.** An exit that returns in the last 12 s of the 55, just as every middle fills, loses its streams. If all middles but one are full, a silent exit's reset still takes up to 15 minutes.
