# Spare circuits made a relay refuse streams that fit

**Found by** [the sweep of fixed scenarios](promises-sweep.md). In `wake-all:symmetric-10`, four clients open 325 streams at once through relays with room for 348. Opens failed, and refusals took up to 64 ms.

**Cause.** Each client took its 81 new paths for a steady demand, and built 32 spares. Those 128 circuits passed the limit of 437 for an unmeasured relay, which refused them in the middle of its uplink test, when its FIFOs are fullest.
We infer that spares also took the slots for which other clients' streams still waited: a client closes its spares only for a stream of its own.

**Fix.** Only six new paths in 100 ms count as demand. Spares come too late for the rest of a burst anyway.

| 20 runs each, until 1 s into the load | With a refusal p99 over 10 ms | With failed opens |
|---|--:|--:|
| Before | 11 | 4 |
| After | 0 | 1 |

**Test.** `burst_of_new_paths_adds_few_spares`.

**Cost.** A second burst within a few seconds finds about 5 spares instead of 32, and a client with over 60 new paths a second keeps only two.

**Open.** In the remaining run the exit refused 31 streams, and in one before the fix 47, with the reason `streams`. So its first test had confirmed only 80 to 85% of its line. That errs on the side that P4 needs, and we left the estimator alone.
