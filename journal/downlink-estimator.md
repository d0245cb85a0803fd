# The downlink's estimator

## Problem

The first estimator of [announced rates](ingress.md) failed on slow clients (280-1,041 ms added, against 25-37 in 0.1.0) and
behind fq_codel and CAKE. Traces of every decision showed three causes.

- **It learned its own queue as jitter.** On a 1 Mbit/s line, whole cells made the capacity 2% too high. The queue grew more slowly
  than the mean "foreign delay", and so stayed below the threshold for good.
- **It forgot a measurement** when a probe passed 1.5 times the capacity, and the links were then unlimited.
- **A median hides a queue per flow.** Only the largest link waits. One exit held a limit of 120% of its line for a whole run.

The unit model sent a fluid, and showed none of this. Its replacement sends whole cells through the real `PeerRate` and heartbeats,
and runs 40 cases with six seeds in 3 s. It found the first fault in a third of them, also at 20 and 50 Mbit/s. It has no TCP, so every
fault that involves a lost packet was found on real kernels.

## Decision

One `Estimator` serves the whole downlink, and another is created for any link whose delay no other source shares. We did not
restore the sender's in-flight cap: a rate of `arrivals x (1 - delay / 150 ms)` is a closed loop too, and needs no RTT, which includes the
reverse queue.

The base delay may rise only right after a drain. Every accepted queue leaves the limit below the rate that really arrived, so a real
queue keeps shrinking, while a false one raises the base and does not return.

| Model case: p99 delay, ms | Before | `316d4f0` |
|---|--:|--:|
| 256 kbit/s, one guard (a cell takes 69) | 2,400 | 148 |
| 1 Mbit/s, two guards | 1,700 | 38 |
| A 5 Mbit/s bottleneck on one of three paths | 2,100 | 12 |
| 20 links with 4 ms of jitter | All credit | 7 |
| The line becomes four times as fast | 350 | 6 |

## Rules for the base delay that failed

| Rule | Result in the model |
|---|---|
| It rises only when a drain has withheld more than the queue could hold | Short false queues each cost 3%, and slowed the next probe: 61% of a 4 Mbit/s line |
| Also, only long queues lower the capacity | False queues still ended every probe: 29% of the line under jitter |
| It rises whenever a sample touches it | A line that slowed by 7% stayed full, with 20-29 ms of queue |
| Any brief delay ends a probe | 29% under jitter. It is kept only above the uplink's capacity, where a relay gains nothing from more input |

## Lost packets

A heartbeat behind a lost packet is late without any queue, yet CoDel turns every queue into lost packets.

| Rule | Result |
|---|---|
| No samples for a while after heartbeats arrive together | Continuous drops hid the queue, for 7 s at 1 Mbit/s with two guards |
| The pause ends at the first plausible heartbeat | Right behind CAKE. `single-download:200ms-lossy` got 6-9 Mbit/s in real time, against 58 without limits. Virtual time hid this within its noise |
| Ignore heartbeats with over half of a recovery's delay, unless losses are too frequent to be random | 20 Mbit/s. The rest was a real queue: the sender's own BBR pacing during its start |
| **Also subtract the delay of losses that no queue preceded** (`bec6d91`) | 47 Mbit/s (36-57, five runs) |

The burst after a recovery also raised the capacity by 10-40%, and links then lost packets for seconds. A queue now raises it by
half of a small difference, and the delay of two large links, or of one during a probe, counts without the median. Together (`abc88fc`), random networks
1400, 1427 and 1468 went from 229, 41 and 147 ms to 39, 15 and 26, in one run each.

## Smaller changes

Figures are from one to five runs, or from the model where stated. None had a sweep of ten seeds.

| Change | Gain |
|---|---|
| An unmeasured line is assumed to carry 4 Mbit/s | Jitter at a low load no longer passes for a slow line: 100% of the offered rate, against 20-50% (model) |
| The threshold grows with a base delay that drains do not remove | `greedy-download` keeps 8-11 of 20 Mbit/s, against 4.3. Ignoring delay for 8 s after a halving kept 4.4. The old estimator kept 12 |
| Links' unused headroom adds up like independent errors | 16 unequal links use 89-93% of the line, against 81-83% (model) |
| A short measurement may be low by a cell without lowering the capacity | Relays of 3 Mbit/s with 20 links had estimates of 77-90%. Allowing it to be high too filled slow lines |
| Slow links get a write for a change of 10% | They had waited up to 0.7 s for a credit frame. `many-uploaders` kept P4 in two runs of two, against none |
| Idle links start at less, and with a burst of 3 ms | `many-uploaders`: 40 ms at 5.7 Mbit/s became 31 at 6.1 |
| Half the threshold on a quiet path, and the last rule of the table above | `symmetric-50`: 6.7 ms became 6.0, and then 5.5 |
| [Headroom after harmful bursts](random-networks.md) | Alone, 97 ms became 51 on one network and two others did not improve |

Not kept: a dead zone of evidence against the delays of a busy host. It gained nothing on 30 relays with four cores, and a slow client
behind CAKE added 41 and 129 ms.

The gaps of `many-links` were not the downlink's. The middle's *uplink* estimate fell to a third whenever the downlink delayed its ACKs.

## False reports

A single peer's delay limits only its own link, or ends a probe. Several peers can lower the shared limit to 80% of the highest sustained input. Below that, every
source must see the queue. Two colluding links had taken an honest one from 20% of the line to 0.3% (model), and now leave it whole.

## Result

Added p99 in ms at `9849e59`, which includes the other changes of traffic control. Seeds 31 and 32 on both kernels, in virtual time.

| Scenario | Medians before | Four runs |
|---|--:|--:|
| `slow-client` | 280, 419 | 22-27 |
| `many-links`; fq_codel; CAKE | 13, 14; 25, 56; 35, 37, all with P4 gaps | 11-16; 16-22; 22-30 |
| `symmetric-50` | 8, 10 | 4.9-5.9 |
| `symmetric-50:uploads:fq_codel` | 23, 35 | 5-6, and 25 once |
| `symmetric-10` | 16, 19 at 7.0 Mbit/s | 12-17 at 6.8-7.0 |
| `symmetric-relay` | About 20 | 15-21 |
| `distant-links` | | 42-50, and once a first byte after 1.9 s |

Behind fq_codel and CAKE, `many-links` pays for this with 3-8% of its goodput.

## Open

- Peers that report false delay can still keep the limit from rising.
- These files have 67 named constants, against 47 before and 47 for the same job in 0.1.0. The aim was half.
- Links are unlimited until the first queue. A 3 Mbit/s relay on which 23 transfers start at once overflows for 6 s and breaks P4, and later adds 40-80 ms.
- At 256 kbit/s a client adds 120-240 ms.
- When a host delays packets by 30 ms and more, estimates collapse further than before: `unequal-relays` on four busy cores moved 11-13 Mbit/s, against 23.
- A client beside a greedy download in a FIFO gets a tenth of its line, as before.
