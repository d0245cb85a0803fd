# Rates instead of paced credit

## Problem

In 0.1.0 a receiver protected its downlink by spacing credit grants and window openings ([downlinks](downlinks.md),
[downlink rate](downlink-rate.md)). But a sender may spend credit at any time, so bursts still met: symmetric 10 Mbit/s relays
added 48-218 ms. The rules had grown to four, and one of them made new requests wait for earlier answers, so that 100 requests to
a dead server delayed every new stream by 4.3 s.

## Decision

Credit bounds only memory. `Ingress` estimates the downlink, tells each peer a rate, and opens servers' windows with the rest.
[The scheduler](../docs/scheduler.md) describes the result. Figures below are added p99 in ms and goodput in Mbit/s, from single
runs in virtual time on Linux 6.12 unless a table says otherwise.

| Scenario | 0.1.0 (`f228ea7`) | Prototype | `617f98d` | Tor's goodput |
|---|---|---|---|---|
| `asymmetric-exit` | 46-200 | 20 at 11.2 | 13 at 11.6 | 12.2, and chat fails |
| `symmetric-slow-exit` | 63-67 at 7.0 | 21 at 7.2 | 19-25 at 7.7 | 8.2 |
| `client-duplex` | 50 | 35 at 8.3 | 17 at 12.2 | 12.1 |
| `many-uploaders` | 66-100 at 6.4-6.9 | 28 at 6.2 | 31-41 at 5.6-5.9 | 6.1 |

The prototype was a patch outside this history. It paced from the first byte, which raised the idle p99 to 90-130 ms.

## The estimate

While a queue stands, bytes arrive at the downlink's rate. Nearly all the work went into deciding what is a queue.
[Another estimator](downlink-estimator.md) has replaced the one described here.

| Delay that was taken for a queue | Effect | Rule |
|---|---|---|
| Short bursts at low load | Each lowered the estimate a little more | Only a standing queue or a probe measures, and a fall must be in proportion to the queue |
| Jitter | `jitter` moved 4.9 Mbit/s | Delay outside probes is learned and subtracted: 41.7 |
| A longer route | The input followed the limit down, and a third was lost for 15 s (unit model) | After 0.5 s only a growing delay measures |
| Loss recovery, which holds heartbeats back | `single-download:200ms-lossy` moved 10.5 | Heartbeats that arrive together suspend the link's samples: 56.4 |
| A server's think time | The idle p99 of `busy-exit` was 850 ms in real time | It only confirms a link's delay, and half the uplink's rate is the initial guess: 102 ms |
| Stalls of a busy host | `symmetric-50:uplinks` moved 25-28 in real time, on two cores with two busy loops (0.1.0: 28-38) | Timers' lateness is subtracted, and late turns catch up: 27-36 |
| One peer's own uplink, or its lie | All links slowed down | The shared estimate needs two sources. A second estimate limits only a dominant source |

The burst after a loss recovery misled the estimate in the other direction: an exit on a 43 Mbit/s line believed in 200, and paced
nothing. Only a rate that lasts for two quarters of a second now counts. On that random network (1045), the median of ten runs fell
from 185 to 20 ms.

## Servers' windows

[A later design](server-windows.md) has replaced these rules.

| Attempt | Result |
|---|---|
| Turns that enlarge the buffer without a read (`b120e2c`) | The kernel announces nothing until the next read, and then all at once. `distant-downloads` added 77 ms, against 35-39 |
| Segments of 1,448 bytes | Windows are rounded up to 128 bytes, which left fragments and let them creep. 1,408 is a multiple |
| 1,408 bytes everywhere | Slow start counts segments: `distant-fetch` of 100 kB took 1,000 ms, against 815, and 804 for plain TCP |
| Controlled buffers on loopback | 20 drops and 4-6 s for each GiB. Local servers are now autotuned |
| Idle growth without a budget | The first downloads of a surge opened windows for the whole line each |
| One segment as every initial window | Linux halves its segments, and each first answer takes another round trip |
| Refunding the unused part of a request's charge | The refund came when the bucket was full again. The charge now follows recent answers |
| Requests paced apart from other input | `surge` added 270 ms in two of three runs, against 75-98 |
| Unpaced turns for every stream that had been quiet | Downloads that wait a second for the uplink are quiet too. `wake-all:symmetric-4` dropped 200-500 packets; with the fix, 7-28 in three runs and 436 in one |
| The least refill time as a server's RTT | Bytes in flight made 15 ms look like 1.4, which capped the window: `large-object:slow-exit` took 11-15 s, against 3.2-3.5 |
| Locking the buffer only for reads that leave it half empty (`acbc30b`) | Linux 6.1 autotuned it on the others, and windows of 4 kB admitted 500. `symmetric-10` added 92 ms there (20 seeds), against 21, and 23 at worst |
| Doubling every starved window | `feed:slow-exit` took 1.3-3.6 times its idle time, and `distant-downloads` added 40 ms. With factors of 3 for short transfers and 1.5 for long ones: 1.4 and 10-16 |

## Ablation

Medians of ten seeds, shortly after `617f98d`.

| Variant | `exit-downlink` | `distant-downloads` | `surge` | `symmetric-10` |
|---|---|---|---|---|
| Unchanged | 24 at 12.8 | 42 | 66 | 25 |
| No second bucket for the time of arrival | 42 at 15.3 | 31 | 69 | 25 |
| No gap for an expected answer | 27 at 13.0 | 49 | 73 | 27 |
| A turn for each segment | 21 at 13.5 | 96 | 48 | 25 |
| A margin of 6%, not 3% | 22 at 12.6 | 39 | 78 | 22 |
| A queue threshold of 1 ms, not 2 | 20 at 12.8 | 39 | 74 | 25 |

The second bucket trades goodput for delay when servers' distances differ. At 1.15 times the rate, it just keeps Tor's 13.5 Mbit/s.
The threshold became 1.5 ms.

## Open

- A peer that ignores its rate lowers no estimate, but builds a queue as any foreign traffic does.

The remaining misses of the sweep at `acbc30b`, which preceded the fix for Linux 6.1. `finchway testnet sweep` reproduces them with seeds 5001-5020.

| Scenario | Miss | Suspected cause |
|---|---|---|
| `busy-exit:symmetric` | 69% of the line | See [servers' windows](server-windows.md#open) |
| `symmetric-50` at `e85b2c7` | One of four runs had a Jain index of 0.46 (6.1), and one added 19 ms (6.12) | Unknown |
