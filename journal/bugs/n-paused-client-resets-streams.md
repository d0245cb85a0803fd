# A paused client reset its moving streams

**Found by** an independent model's test. A client got SIGSTOP for 65 s while its streams were moving. It reset 18 of 18 when it continued, although the exit still had them.

**Cause.** Only a suspend, which the boot clock shows, was left out of the resume timeout. After a pause, the streams' timers fired before the client had noticed its dead links.

**Fix.** The pool counts any timer that is over 2 s late as a suspend. It always has one within 5 s.

**Test.** `pause_of_the_client_does_not_count_toward_the_resume_timeout` failed before. The script now resets 0 of 12 streams in two runs.

**Cost.** Each such stall of the client restarts the 55 s for a silent exit.
