# Ablation of the first control design

At `f228ea7` the data path had over twenty control mechanisms. Many had been kept on two runs a side, and two runs of one binary
differ by a factor of two. Before the redesign we needed to know which of them do anything.

## Method

A scratch copy of `f228ea7` got one switch for each of 22 mechanisms. Each was turned off alone, over seeds 1 to 10, in virtual time
on Linux 6.12:

- on `symmetric-10`, `many-links` and `surge`, behind a FIFO and behind fq_codel;
- on the scenario that had motivated it, behind a FIFO. Those with 50 Mbit/s lines ran at 15 or 20 Mbit/s.

That made 1,828 runs and took six minutes on 240 cores. A change counts if the 95% bootstrap interval of the difference of medians
excludes zero. With about 650 comparisons, some 30 will do so by chance, so one small significant change proves nothing.

## Results

Each pair is the median with the mechanism, then without. The unit is added p99 in ms unless stated.

| Mechanism | Where it gains | Where it does not, or loses |
|---|---|---|
| Sizing servers' windows | `asymmetric-exit` 47, 3,226; `symmetric-10` 58, 121; `surge` 163, 471 | `many-links` |
| Downlink budget | `many-links` 13, 117; `symmetric-relay` 16, 113; `symmetric-10` 58, 110. It also gains 10 to 25% of goodput | Little behind fq_codel: 168, 191 |
| Grant spacing | `many-links` 13, 114; `symmetric-relay` 16, 106 | Behind fq_codel |
| Request queue | `surge` 163, 1,443; `cold-wake` 29, 43 | It lengthens the surge's longest gap: 2.3, 1.4 s |
| In-flight cap | `client-duplex` 34, 366; `symmetric-10` 58, 96; `many-links` behind fq_codel 287, 747 | `client-downlink`, its own case: 3.7, 4.6 |
| Ignoring loss after a timeout | `fault-short-cuts` 15, 1,403 | Without faults |
| Selecting the kernel's congestion control | At 0.5% loss: 14.7, 9.5 Mbit/s | `greedy-flow` |
| Competing with a greedy flow | `greedy-flow` 7.4, 3.5 Mbit/s | |
| Recognizing a longer route | `route-change` 10.8, 5.4 Mbit/s | |
| Recognizing a token bucket | `shaper-burst` 24, 61 | |
| Counting pure ACKs | `client-duplex` 11.7, 10.7 Mbit/s | Latency, everywhere |
| Progress floor | Longest gap in `wake-all`: 0.68, 3.9 s | |
| Weight of short transfers | Median 50 KiB fetch: 192, 791 ms | |
| Loss monitor | At 0.5% loss: -8, 4 | `short-fifo`, and behind fq_codel, which signals by loss |
| Urgent search | `many-links` behind fq_codel 287, 451 | `surge` behind fq_codel 2,357, 1,461; `cold-wake` |
| Narrow first window | First byte in `symmetric-10`: 1.1, 1.6 s; the surge's longest gap: 2.3, 3.5 s | Behind fq_codel 168, 131; the surge's goodput: 5.5, 7.3 Mbit/s |
| The cap's test for foreign delay | Nowhere | `many-links` behind fq_codel 287, 174; `jitter`, `route-change`, `greedy-flow` |
| The cap's gradual release | One longest gap: 231, 312 ms | `client-downlink` |
| Bulk bytes credited for low-rate traffic | One first byte, and it loses another | `fault-short-cuts` |
| Escalation of the floor | Nowhere | `wake-all` |
| Share limit of large bursts | Nowhere | `cold-wake` 29, 38, within the noise |
| Long turns | Nowhere | |

Thirteen mechanisms gain clearly, three are doubtful and six gain nothing.

The results do not cover CPU time, which is what long turns were for, a policer, which is the loss monitor's case, or low-rate traffic
that fills an uplink, which is the case for escalation. Removing one mechanism at a time also hides redundancy: the in-flight cap seems
useless on `client-downlink`, probably because the uplink estimator of a guard with one client sees the same queue.

## The move to `finchway-datapath`

The same batch compared `f228ea7` with `4855879`, which has the same control logic in a crate without I/O, over 20 seeds.

| | Added p99, ms | 95% interval of the change | Goodput, Mbit/s | 95% interval of the change |
|---|---|---|---|---|
| `symmetric-10` | 69, 59 | -16 to 1 | 6.79, 6.81 | -0.08 to 0.20 |
| The same behind fq_codel | 157, 164 | -14 to 30 | 6.36, 6.27 | -0.25 to 0.04 |
| `home-relay` | 9.7, 11.3 | -1.7 to 2.7 | 6.13, 6.13 | -0.02 to 0.03 |

The longest gap and the time to the first byte did not change significantly either.
