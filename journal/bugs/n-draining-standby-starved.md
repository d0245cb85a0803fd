# Streams of the only, draining exit got no new standby

**Found by** an independent model's test of [the standbys of a draining far end](n-draining-far-end-refuses-standbys.md). After SIGTERM to the only exit, standbys were missing in 10 of 10 runs, and a later pause of a middle stalled streams for 2.8 to 3.5 s.

**Cause.** One build at a time probes a node that has refused. Opens and spares rank before standbys and took every probe, so the one build that the far end would have admitted never started.

**Fix.** Like a resume, a standby does not wait for a probe of its own far end if that drains (`shutting_down`, `quota` or `role`). The group's own backoff still applies.

**Test.** `refused_opens_and_spares_do_not_starve_the_standby_of_a_draining_exit` has 0 of 3 standbys without the fix.

| One run each | Before | After |
|---|--:|--:|
| Pauses after which all four streams had a standby | 1 of 10 | 10 of 10 |
| Longest gap | 2.8 s | 0.21 s |
| Longest recovery with 20 ms per hop | 3.48 s | 0.42 s |

**Cost.** Each new standby is refused once before it is declared a resume. The exit counted 154 refusals instead of 107.

## The checker excused it

A `terminate` of the far end excused a stream from the signal on, and made every later fault one "among other faults". That run kept 75 samples of its push workload.
Now a stream counts until it leaves the last circuit on which its far end answered, and a recovery before then has the ordinary bound. The run keeps 3,435 samples.
`drain_of_an_exit_excuses_nothing_while_its_stream_continues` failed before. No scenario of `[must_pass]` terminates a node.

A stall of 3.5 s now shows in `recovery_after_timeout`, but is within its default bound of 5 s, with or without a drain. A stream that never resumes at a draining far end still counts as lost with it.
