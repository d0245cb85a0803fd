# Chat gained up to 376 ms behind a guard's fq_codel

**Found by** a sweep of all scenarios. `many-clients` broke P3 in 9 of 12 runs, and 0.2.0 in none.

**Cause.** We traced it instead of bisecting: the controller has one change since the release, [the fitted queue](../queue-model.md). The estimate was right, at 12.0 Mbit/s. But every burst of slow
exchanges coincided with a ramp that had reached 12.3 to 12.9 before a queue was found.

fq_codel leaves the whole backlog with its largest flow. That is the link to the middle, which carries everybody's requests, and the ACKs for all their answers. It gave under a tenth of the samples, with 30 to 110 ms, and
CoDel's drops made many of those inconclusive. The other links saw 1 to 4 ms whatever the excess. Such a plateau fits no line, and its scatter counts as noise.

**Fix.** On a quiet path and up to 5% above the estimate, a small and scattered delay in three batches in a row counts as a queue. It is drained as usual, and by itself does not lower the estimate.

| Attempt | Added p99, ms | The model's tests |
|---|---|---|
| Four batches, each with a sample that bypassed the delay | 12-102, six runs. Every flow waits a packet or two, so it fired half a second late | 2 fail |
| Three batches above the least recent mean delay | 6-15, six runs | 5 fail: it takes jitter and fast ramps for a 2% excess |
| That, with a ramp of 1.5% a second instead of 4 | 4-8, six runs. Not needed | Not run |
| Only on a quiet path, near the estimate, and with scatter | 5-27, twelve runs | 1 fails |
| **Also never below the estimate, nor under heavy noise** | 3-18, ten unused seeds on both kernels | All pass |

The last failure looked like an unlucky seed, and was not. Under stalls at 200 ms, 15 of 40 seeds overshot instead of 2: one low measurement moved the fast part of the ramp below the line's rate. The final rule has 2 of 40 again.

**Test.** `backlog_of_a_link_with_few_samples_stays_short`. Without the rule, all nine seeds fill the FIFO. Real time was not run, since the host has no fq_codel.

**Cost.** None measured: 7.6 to 7.7 Mbit/s before and after.

## Open: the first load

The scenario does not measure its warm-up. There, pulses can "measure" 15 to 18 Mbit/s, because the delayed samples are still missing, and three low measurements must undo that.
A fast ramp from a low estimate overshoots too.

| The first 5 s of load, Linux 6.12 | Runs | Added p99: median, worst (ms) |
|---|--:|--:|
| 0.2.0 | 12 | 42, 139 |
| Now | 12 | 86, 631 |
| A pulse's low measurement replaces a single earlier one at once | 12 | 61, 486 |
| A pulse raises the rate only by the acknowledged share of its bytes. Three tests of the model fail | 15 | 43, 178 |
| That, only after reordering on a quiet path. The model passes | 24 | 55, 257 |

We kept none. The last is the place to continue, but it does not keep P3 either, and its slower start was not tried against P4. `many-clients` without a warm-up is an expected failure.
