# At a draining far end, a paused middle stalled uploads for 2.8 s

**Found by** an independent model's test: 4 gaps over 1.5 s in six pauses at an exit (3 runs), and 11 and 9 at an endpoint.

**Cause.** Only the far end notices the stall of an upload or a feed, and it reports that over the standby. While draining it admits only resumes, so a standby that one fault had used up was never replaced.

**Fix.** If the far end refuses a standby with `shutting_down`, `quota` or `role`, the client repeats that hop's request as a resume.
We first meant to let the relay admit standbys. But an exit cannot tell whether one will be extended to an endpoint, whose streams should leave it.
Afterwards the longest gap was 0.4 s (one run of six pauses for each kind of far end). `quota` and `role` were not run.

**Cost.** The far end counts such a standby in full, and its middle sees the declaration. A far end that is full still refuses standbys beyond their reserve.

**Test.** `stream_of_a_draining_exit_gets_a_new_standby` timed out before.
