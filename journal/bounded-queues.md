# Streams that stall each other on a slow line

## Problem

A circuit queued about 100 kB whatever its rate: 32 KiB of initial credit at each of two relays, plus the growth of those windows. A stream that waited behind that queue moved to a new circuit, and a long transfer got its own.
When all those circuits share one bottleneck, each new one takes its rate from the others, so every queue lasts longer and more streams move. `shared-jobs:crowded` has 160 streams behind 1.5 Mbit/s:
they made 3,000 moves in 25 s, and had gaps of 15 to 22 s. With separate credentials, 100 circuits mistook their long turns for stalls, and moved behind their own stale cells: gaps of 10 to 13 s.

All figures are longest gaps in virtual time on Linux 6.12, one per seed, unless they say otherwise.

## What a prototype tried

| Option (a prototype's figures) | Gap in `crowded`, s |
|---|---|
| At most 24 separations per path | 1.7 to 2.3, once 7.1 |
| At most 12; or four circuits per path | `slow-downlink` rose to 3; 3.2 |
| No separation at all | 1.15, but chat in `shared-cold-start` took 1.4 s instead of 0.76 |
| A circuit for each blocked stream | 13.8 |
| Hop windows of 8 KiB; stream windows of 16 KiB; only small cells | 2.0; 2.6; 1.6 |
| `separate`: no move while the downlink has under 3.6 kB/s per stream | 1.8 to 3.6, and a real fault waits for the teardown |
| `separate`: a client-wide limit on false stalls | 3.8 to 7.4, and the gap of `failover` rose from 0.4 to 2 s |
| `separate`: small cells for every circuit's first 192 KiB | 1.0 to 3.9, and short transfers lose a quarter of their goodput |

## The design

1. **A bulk window while streams share a circuit.** The sender puts three probes in each window, and scales the bytes that were unconfirmed at a probe by the ratio of the target round trip to the measured one.
   It needs no new message, so it works toward a peer of 0.4.0. A circuit with one stream has no window, so a busy relay forwards no further receipts for those.
2. **A crowd stays.** Over 16 blocked streams do not move, and a transfer gets its own circuit only if each of the path's could have 32 KiB/s, or if they are few and the client's own line is not full.
   Otherwise half of the transfers share one circuit through the other guard.
3. **Small cells for an overloaded client.** 80 downloads in 1.5 Mbit/s get one large cell a second each, so no schedule keeps P4. The exit cannot know: it has sent dozens of large cells before any credit is late.
   The client says so in the circuit's first request. The exit then also declares first flights as bulk, which would otherwise pass the client's `Rate` frames and overflow its FIFO.
4. **Such a client reports a stall 0.75 s later.**

Stream windows were no alternative to the first: 160 streams with 1 kB each already queue 0.9 s. Neither were smaller hop windows, which every fast circuit would pay for.

## Steps and wrong guesses

| Step | Result |
|---|---|
| The window starts unlimited, and shrinks at the first late receipt | 170 to 230 kB left before that receipt. `slow-downlink` had 2.0 s. With 64 KiB first: 0.8 s |
| Growth by 8 whenever a receipt shows no queue | A relay serves a circuit below its share at once, so the window jumped from 14 to over 90 kB: 3.0 s in one run of two. Now 1.5 after the first late receipt |
| Two or three congested circuits per path, instead of one | 2.3 and 1.5 s, against 0.9 |
| Count only backlogged streams as a crowd | 140 idle streams moved together every 0.4 s, and left the one or two that had started on each circuit: 5.6 and 5.9 s |
| A crowd starts at 9 streams | Fetches in `shared-cold-start` took 0.70 to 1.02 s. With 17: 0.38 to 0.55 s, against 0.72 to 0.95 before |
| A crowd keeps one circuit | `slow-guards` used one guard, and 1.1 Mbit/s instead of 1.55. With the second circuit: 2.05 |
| A transfer leaves if its own rate is high | A few left, and took equal shares from the rest: a Jain index of 0.32 to 0.51 for 50 downloads. With the circuit's rate and all streams: 0.91 to 1.0 |
| Transfers may leave the second circuit when they are alone or blocked | Each got its own circuit in turn: up to 4 s in `slow-guards`. Now at most 1.1 s on those eight seeds |
| Small cells alone in `separate` | 5.4 and 7.5 s. With bulk first flights: 0.9 and 5.8. With later stalls as well, and an earlier signal: 0.8 and 1.2 |
| Overload counts only bulk circuits, or starts at 13 kB/s | First flights of 14 kB fill the line without ever counting. The signal came 3 s late |
| A target of 300 ms; or ignore a single late receipt | Short transfers to a service gained 0 to 25%, and one run of four moved 197 streams in vain. Not kept |
| Timestamps in receipts, to separate the two directions' queues | Not built. They would give an exit the client's clock skew |

## What stands in the way

- **A receipt measures both directions.** Beside a full downlink, the uploads of one circuit got 0.5 Mbit/s of 2.3. They reach the rest only once they have moved to the second circuit.
- **Other relays' turns look like a queue.** In `service-short-transfers`, whose six relays are saturated, short transfers fell from 4.1, 2.8 and 3.0 Mbit/s to 3.2, 1.4 and 1.9. The other client's transfers took most of that, and the slowest request
  fell from 0.59-0.72 to 0.38-0.57 s. Part of the loss may be the weight that each avoided move would have gained.
- **A circuit with one stream still queues 100 kB.** That is the wait in `cancellation` and `download-then-reset`. A window there would cost every download of a busy relay a receipt for each few cells.
- **First flights come before any signal.** In `separate`, the first dozen streams send 14 kB each in large low-rate cells, which is 0.9 s of the line.
- **A far end of 0.4.0 keeps no window**, so a crowd's downloads wait behind its 100 kB, on one circuit.
- **Many first flights at an exit's uplink.** In `shared-transfers:crowded`, the exit has the first bytes of all 50 uploads at once, but the last server gets its first after 1.4 s, as before. Not traced further.
