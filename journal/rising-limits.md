# Limits that return after a fault

All runs are in virtual time on Linux 6.12. "Model" is `ingress/tests/links.rs`. [The earlier work](bandwidth-controller.md#limits-that-could-only-fall) covered the node's own limit.

## Problem

After a cut of one second, two of 30 random networks kept 75 to 80% of their goodput for good (seeds 5013 and 5019). An exit whose line rose from 5 to 25 Mbit/s needed 13 s to use it in our trace, and 25 s in an earlier test.

We logged every estimator four times a second. Our guess was that the input did not follow the limit closely enough for a probe to rise. That was not the main cause.

| Cause | Evidence |
|---|---|
| **A cut looks like a policer.** It loses packets on all connections, without a queue. The servers were limited to their rate during TCP's recovery, and a policer's probe takes 27 s to gain 30% | In seed 5019, 150 kB/s after about 220. In 5013, 349 after 405. An exit behind CAKE in 4015 had that verdict even before its fault |
| **A source's estimator knew no earlier rate.** It is created in the queue or by the verdict, so it could not recognize a dip, as the node's estimator does | By reading; it is why the first cause lasted |
| **Each direction waited for the other.** A limit above the uplink's capacity was probed slowly even after the line had exceeded its measurement. But the uplink's estimate rises only with the traffic that this limit admits | The limit was at 1,967 kB/s, over three times its measurement, and still had a time constant of 2 s |
| A source's limit of which 85 to 94% was used neither rose nor expired | By reading, and a unit test |

## The model

A measurement can be wrong for reasons that we cannot list, so no rule asks why it is low. Every estimator knows the highest rate of the last 15 to 30 s, and for a source that is measured before the estimator exists.

- A measurement below 90% of that rate, or one that the input has exceeded, is probed quickly. That holds for a policer, and whatever the uplink carries.
- Up to 90% of that rate, a limit that the input does not follow rises by 10% a second. The input must still exceed half of the limit.
- A source's limit expires after 15 time constants without a queue, however much of it is used.

## What failed

| Option | Result |
|---|---|
| Up to the peak rate, probe quickly whether or not the input follows | The input stops following on a full line too, and that is what ends a probe. After the line had halved: 200 ms of queue at p99, against a bound of 15 (model) |
| Rise by 20% a second while the input does not follow | 15.0 ms, just over the bound (model) |
| Rise by at least 10% a second, also while it follows | 18 ms, and 83 ms after a tenfold fall (model) |
| Probe quickly while the *limit*, and not the capacity, is below 90% of the peak | Beside two peers with false delay, an honest one got 46% of the line instead of its 50% (model) |
| Keep the dip's bound at 85% | Passes the model, but seed 5013's verdict was at 86% |
| Suppress the policer's verdict after a cut | Not built. CAKE and random loss cause it too |

## Results

The first three rows are from the first failed option, which also gives sources a peak rate. One run each, unless stated.

| Case | Before | After |
|---|---|---|
| Seed 5019, goodput recovered after | Never, in two builds | 2.0 s |
| Seed 5013 | Never; 4.0 s in another build | 4.5 s |
| Seed 4015 | Never at first, but under 10 s at `e66f9a94` | 6.0 s |
| `exit-line-rise`, time to 90% of the new rate | 13 s | About 5 s with that option. The final one carries 18.2 to 21.0 Mbit/s from 7 s on, in five runs |
| `longer-server-route`, Mbit/s | 4 in one run of four | 7.3 to 8.0 on ten fresh seeds |
| `exit-delay-spike`, Mbit/s | 3.2, and under 2 in one run of 40 | 3.15 to 3.22 on ten fresh seeds |
| `policer`, `exit-downlink-dip`, `symmetric-relay`, `client-downlink` | Not rerun | 17.0, 11.9, 6.7 and 17.0 Mbit/s, with all their checks |

The rules were not run separately on real daemons. The traces attribute the seeds to the peak rate of sources, and `exit-line-rise` to the quick probe beside a slow uplink. The slow rise and the expiry have only their unit tests.
We saw neither `longer-server-route` nor `exit-delay-spike` fail in a trace, so we do not know which rule helps them. Ten seeds are weak evidence against a failure in one run of 40.

## What remains

- A spike of delay can lower a link's limit to 16 kB/s, where one time constant is 0.7 s. In seed 6008 it stayed below 30 kB/s until it expired, 10 s later. The link had carried about 35.
- **The uplink's estimate has no such rule.** In `transient-faults:loss5`, a middle's stayed at 315 of 490 kB/s for over 10 s, and then rose by 1 to 2% a second. By reading, its growth is weighted by the fourth power of the share of writes that wait for the pacer.
  Admission relies on that estimate, so a rise without load needs its own measurements. Not built.
- The node's limit knows only what the line has carried. In seed 7016, a lightly loaded middle measured 159 kB/s on a line of 625, and returned to that once its peak had expired. Its links used 83% of it, so it did not rise.
- A dip that outlasts the remembered peak is a settled rate. If its queues were long, the next probe takes up to 20 s.
- A line that stays slow is probed quickly for 15 to 30 s. That was so for the node's limit, and now is for each source's.
