# A burst behind a slow, distant uplink failed opens and stalled sessions

**Found by** an independent model's test of [the limit on extensions](n-jitter-throttles-opens.md) (`25d19d8`). Ten sessions ran behind 512 kbit/s while 300 streams opened. The first row is a regression of that commit. **Mostly fixed.**

| Cause | Fix | Test |
|---|---|---|
| Six extensions at a time are five builds a second at a round trip of 600 ms. We had made [that mistake](n-slow-uplink-serializes-opens.md) before | The limit is the pool's budget | `extension_limit_follows_the_pools_build_count` |
| An open whose build had begun timed out as "every usable exit is unreachable" | It names the uplink unless its builds are overdue | `open_whose_running_build_waits_for_a_slow_uplink_names_it` |
| Builds that were planned while the assumed rate doubled were exempt from the limit, and filled the line again | Only resumes are exempt | The independent script only |

| In real time | Before (the independent runs) | After |
|---|---|---|
| 600 ms: failed opens | 471 of 3,000 | 0 of 1,200 |
| 600 ms: slowest session round trip | Up to 10.8 s, with teardowns in 5 of 9 runs | 1.2 to 1.6 s, with none in 4 |
| 300 ms: the same | Up to 6.7 s, with teardowns in 4 of 7 | 0.9 and 1.0 s, with none |

**Wrong turn.** With the larger limit alone, permits expired after 1 s, which a queue added to 600 ms exceeds. Two of three runs still had teardowns. That timeout now grows with the limit.

## Open: a relay that pauses during the burst

Behind 1 Mbit/s, a middle is paused 0.7 s after 200 opens. Sessions stalled for 1.7 to 2.4 s in 5 of the 7 independent runs, and in 2 of 4 before that commit. With the smaller first queue, one session waited 1.3 or 1.7 s in 2 of 6 runs.

We suspect that the burst's queue causes two needless moves, after which a group may move only every 2 s. That is not traced. We left the limit, which keeps a congested far end from provoking ever more moves.
`stream_leaves_a_paused_relay_within_a_second_of_two_needless_moves` is expected to fail.
