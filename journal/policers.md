# Lines with a policer

## Problem

A policer is a token bucket without a queue. It drops what exceeds its rate, so neither controller sees any delay, and a full bucket passes a probe for seconds.
With a bucket of 100 ms on an exit's downlink of 20 Mbit/s (`policer`), chat's excess p99 was 255 and 263 ms: its own answers were lost, and waited for a retransmission timeout.
A prototype's runs had 334 ms behind such a policer on a middle's uplink. All figures below are from virtual time on Linux 6.12, with one value for each seed.

## An exit's downlink

A trace showed the cause. The node took loss recoveries for a queue, and measured about the right rate. Each probe then passed that rate through the bucket,
the estimator concluded that the line had become faster, and the limit rose by half within 0.6 s.

| Signal | Verdict |
|---|---|
| The input stays below the limit | Not built. Every lease is delivered in the end, and an idle server looks the same |
| The host's counter of packets out of order | Not built. It cannot tell whose packets they are, so one peer could lower the limit of all |
| **`tcpi_rcv_ooopack` of eight streams, read every 100 ms** | Chosen. It limits only the servers, which count as one source |

A reading has loss if over [2% of its segments](busy-exit.md#one-download-from-a-near-server) were out of order.
Two periods in a row with loss on a quarter of the readings, and without a delay, measure the policer. The servers' probe then takes about 15 s to reach that rate again.
Loss that outlasts three decreases belongs to the paths: the limit ends, and the threshold rises.

| Variant | Excess p99, ms | Mbit/s |
|---|---|---|
| Before | 255, 263 | 17.6, 17.3 |
| Ignore loss while the node's estimator has a queue | 90, 0.1 | 16.5, 17.1 |
| **Ignore it only if most of the servers' own samples have delay** | 0.7, 7.5, 8.6 | 16.3 to 17.0 |

The first variant failed because the loss itself looked like a queue. The fix costs about 4% of the goodput behind a policer.

A middle's downlink has no such detector. With one busy link it added 40 and 42 ms, which is one retransmission.

## An uplink

The controller already counts loss. But beyond the estimate its rate accelerates, which a bucket hides. After loss without delay above the estimate, it now rises by 0.3% a second, and accelerates 24 times as slowly.
In the model, 12 to 32 of 600 intervals of 0.1 s then have loss behind a bucket of 0.1 or 1 s, against about 140. A line that doubles is found after 12 to 26 s instead of 1 to 3.

With real TCP and an untested line, that rule never applied: Reno halved its window first, the pacer was no longer the limit, and the controller stayed in its first phase at 1.5 times the line. Chat gained 41 to 235 ms in five runs.
Acting on loss without load, and measuring the mean rate between two losses, changed nothing in those traces, and failed a model's test of a line that slows. We removed both.

With a tested line, the test itself reads 13 to 53% too much, because of the bucket. The bucket also passes that estimate between any two losses, so the lower measurements are undone.

| Variant, with a tested line | Excess p99, ms | Mbit/s |
|---|---|---|
| Without the slow rise | 48, 54, 118 | 16.2 to 16.4 |
| **With it** | 48, 54, 60 | 16.4 |
| Three measurements by loss replace the estimate for good | 27, 33, 50 | 13.8 to 15.1 |

The last variant measured 10% too little, and loss recoveries that looked like queues kept ending its slow rise. We did not keep it, so this remains a known issue.
The slow rise changed only one of those runs. It stays for relays with many links, where one halved window leaves the pacer as the limit, as in the model; no such run was made.

## Early packets

If 2% of a middle's packets took a route 10 ms shorter, 0.3.0 lost 60% of its goodput in most of a prototype's runs, and in one of our two (5.5 and 14.0 Mbit/s).
Before this entry's changes, six runs of `impaired-links:early-packets` already had 14.6 to 15.2 Mbit/s. We did not isolate which change since 0.3.0 ended it, and added no rule.
