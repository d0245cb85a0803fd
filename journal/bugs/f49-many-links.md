# F49: writes waited over a second as load began on many links

**Found by** the release sweep. On the reworked rate controllers, `many-links` had a write wait of 1.18 s in 1 of 4 runs, and of
0.53-0.59 s in the others. The gaps of 0.2.0 were gone, and `:uplinks` passed 4 of 4.

**Cause.** All four waits were at an exit, half a second into the load. In a traced run, the middle's downlink held up to 114 ms.
Each exit sends on that one link, so it took the delay for its own uplink's, and its estimate fell from 703 to 159 kB/s on an
unshaped line. Low-rate first flights and uploads' acknowledgements used that up, and the floor got nothing for half a second.

A second cause showed in `wake-all:symmetric-4`. A client took its guard's uplink queue for its own downlink's, and announced
16 kB/s. The floor obeyed that, and circuits that were being built waited for 1.45 s.

**Fix.** Neither estimator changed. P4 now depends less on them:

- Low-rate flows and the floor keep 90% of the highest estimate of the last 1 to 2 s. Bulk follows the estimate at once.
- A flow of the floor that has waited for 550 ms passes its peer's announced rate.

**Failed attempt.** 85% of a maximum that decays in 3 s was only two thirds of the line when it was needed, 0.7 s into a surge.

**Tests.** `only_urgent_writes_keep_their_rate_for_a_second_after_the_estimate_falls` and
`only_an_overdue_flow_of_the_floor_passes_the_rate`. Both fail without their rule.

**Result.** The longest write wait was at most 0.53 s in 8 runs (4 seeds on both kernels, virtual time, 5 s of load), and in 8 more on
a draft. `:fq_codel`, `:cake` and real time were not run again.

**Cost.** If a line really slows down and the floor alone exceeds it, its FIFO fills for up to 2 s longer. `rate-collapse` still passes.
A client with more waiting flows than its line can move every 0.55 s now gets a queue on that line.
