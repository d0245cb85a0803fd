# One full middle delays the reset for a silent exit (open)

**Found by** an independent model's test of [the wait for full routes](n-full-routes-reset.md). With one of three middles full, 12 of 12 streams of a paused exit were still open after 72 s, instead of being reset at 55 s.
A killed exit still gave resets within 1.6 s.

**Cause**, by the code. Any middle's refusal restarts the timeout, for up to 15 minutes, even while other middles find the exit unreachable.

We kept that fix, since the old bug discarded data and this one only delays a reset. No repair has been tried. The next step is to ignore refusals while another route's latest attempt has reached the exit's hop.

**Test.** `stream_of_a_silent_exit_is_reset_in_time_although_one_middle_is_full` is expected to fail.
