# Admission on a line that has slowed

## Problem

In `gradual-chat:slowed`, a middle's line falls from 20 to 2 Mbit/s while it is idle, and chats then open one by one. It admitted 28 to 32 where 22 fit, and their median was 0.4 to 1.8 s.

A trace showed the order of events. The rate controller fitted the first queue at 33.9 s, with the right rate. The search's estimate, which needs three low measurements, followed at 41.7 s,
and the detector of saturation at 37.4 s in one run and 43.5 s in another. So the prototype that admits by the estimate and deletes the detector was no faster (its figures: medians of 47, 1,295 and 206 ms).
It also gave up the evidence of several links, which keeps one slow peer from closing a relay.

## Decision

The rate of a queue that several links share limits new users' low-rate load as soon as it is fitted. It lasts for 8 s after the latest such queue, and ends at once if acknowledged traffic exceeds it by 30%.
It counts only if it is far below the capacity. Its refusals are momentary for 2 s. The detector stays, for the number of circuits.

Virtual time on Linux 6.12; chat's median in ms, where 45 is the idle value.

| Variant | Late margin of the clients | Median |
|---|---|---|
| Before | 30 ms | 1,034, 433, 1,817 |
| The queue's rate, verified by the ordinary padding test | 30 ms | 486, 105 |
| Verified by padding that rises over 1 s and stops at 3 ms of delay | 30 ms | 356, 45 |
| The same over 2 s | 100 ms | 45, 45, 45, 536 |
| **Not verified** | 100 ms | 47, 57, 45, 983 |
| That, and a burst of padding when a circuit is requested | 100 ms | 49, 128, 132, 67 |

With all later changes, four new seeds gave 45, 48, 45 and 45 ms.

- **Every test was worse than none.** The ordinary padding left at the old rate and flooded the FIFO. The gentle one started the only collapse of its four runs, at a load of 88% that had been stable.
- We expected jitter to cause false rates all the time, which is why we built the tests. Six runs with jitter, reordering or bursts of loss had none.
  Steps of 8 to 200 ms in the middle's delay caused one in three runs, which failed a fetch. That is the reason for the momentary refusals; two further runs had no refusal.
- The bursts, of about 8 kB, showed the line earlier, and admission stopped at 19 to 21 chats. But in all four runs chat then took 0.3 to 0.5 s for several seconds, at 65% of the line.

## What stands in the way

Steady chat forms its first queue at 75 to 92% of the line. Near the upper end, one queue of 50 ms makes the clients probe and move their streams through the same middle.
In the run with 983 ms, that raised the load from 228 to 297 kB/s without any admission, and it stayed above the line's 250. Admission cannot undo that.

## Related rules

- **Spares.** A spare's first stream ignored the low-rate limit until the slower average had followed. Applying it at once took `gradual-chat:large-replies` from 85 and 155 ms to 55 to 60 (three seeds). Nine later runs on three kernels gave 60 to 79.
  An exit now answers `busy` to such a stream, so that the client repeats it.
- **The halved limit** after an excess applied at every relay with bulk. It lay below one client's share, and made relays refuse users for seconds after a fault's backlog (J17).
  It now applies only on a line that has slowed or has no capacity, for which it was built.

## A guard that never noticed

In 3 of 16 runs of `slowed-guard:fq_codel`, the guard admitted all 150 further downloads, and in two of those circuits were torn down. We logged each large change of its rate, and found three causes.

| Cause | Fix |
|---|---|
| In every run the first fit was right, and a refit raised it from 340 to 1,100 kB/s. One link's retransmissions had three times the others' delay, so the queue passed for that link's own | A mean delay of 15 ms on the other links makes a queue shared |
| A trial found the new rate, but only a drain told the detector of saturation. It kept the rate from before the fall, which lasts for up to a minute | A trial that ends the delay counts as a shared queue |
| The scattered measurements never confirmed a lower capacity. When a few links held the queue 11 s later, the classifier saw light traffic on a fast line, and restored 1,500 kB/s | Four saturated seconds lower the rate that the classifier takes as known |

With all three, 15 of 15 runs refused the excess, and none had a false teardown. The median of the longest gap fell from 1.2 to 1.0 s; it ranges from 0.9 to 1.5, and comes from the packets that the line drops in the first second.
Refusals still take 20 to 90 ms, in the queue of their client's downloads.

Tests: `queue_of_many_links_is_shared_although_one_of_them_waits_far_longer`, `admission_follows_a_line_whose_queue_drops_packets_early` and `a_lower_rate_is_lasting_only_after_intervals_of_its_own`.

`gradual-chat:slowed` collapsed in 2 of 8 runs before these changes. In the traced one, the shaper's bucket of 3 kB hid every queue until the load rose from 73 to 93% within a second. No passive rule can act earlier than that.
