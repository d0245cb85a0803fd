# One full middle delayed the reset for a silent exit

**Found by** an independent model's test of [the wait for full routes](n-full-routes-reset.md). With one of three middles full, 12 of 12 streams of a paused exit were still open after 72 s, instead of being reset at 55 s.
A killed exit still gave resets within 1.6 s.

**Cause.** Any middle's refusal restarted the timeout, for up to 15 minutes, even while other middles found the exit unreachable.

**Fix.** A refusal counts for nothing while the exit's handshakes go unanswered, two middles have reported failed ones, and the latest report is under 12 s old.
One report is not enough, since that middle's own link may be broken, and a reset would then discard the data of a running exit.

**A second cause.** The test still failed in 22 of 150 runs. We guessed that the circuit breaker's entry expired between two slow handshakes, and kept the reporters apart from it: 44 of 300 failed.
A trace showed most builds going to the full middle. Each also reserved the exit's one probe, which it never reached, so the other middles seldom got a turn. That also delayed the resume at an exit that had returned.
A build now reserves no probe beyond a hop whose latest answer was a refusal. The test then passed 300 runs, as did `probes_of_a_full_middle_do_not_delay_the_resume_at_an_exit_that_returns`, which failed in 5 of 5 before.

We also suspected that one stream's refusals extend other streams' timeouts. Their time is kept for each exit, so they do only for an exit that is not known to be silent.

**Tests.** `stream_of_a_silent_exit_is_reset_in_time_although_one_middle_is_full` failed before. `stream_waits_for_full_middles_although_another_one_cannot_reach_its_exit` guards the other side.
In one run of the script, 6 of 6 streams were reset after 59 s; refusals before the second report still count.

**Cost.** An exit that returns in the last 12 s of the 55, just as every middle fills, loses its streams. If all middles but one are full, a silent exit's reset still takes up to 15 minutes.

**That wait is no bug.** The client then has the same reports as for a running exit behind one broken link, whose streams the manual promises to keep for 15 minutes while the middles are full.
`stream_waits_15_minutes_if_only_one_middle_can_report_its_silent_exit` shows that the reset comes at that limit.
