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

The last two, and the client's line in the second, [let far ends link sessions](bugs/n-overload-bit-links-sessions.md), and are gone. [Small first cells](#small-cells-without-a-signal-from-the-client) replace them. The figures before that section include them.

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
| New streams join the fullest congested circuit | The exit has room for 170 streams, and first refuses the circuit with the most: 2 or 3 opens failed in two runs of three. With the smallest: none in 18 |
| A first flight of 64 KiB for crowds too | `slow-guards` had 0.77 to 1.23 s, with four runs of nine above 1 s. 18 KiB gave 0.73 to 0.84 s in three runs, but delayed one answer beside 200 idle streams, which a test forbids. Now 32 KiB |
| Timestamps in receipts, to separate the two directions' queues | Not built. They would give an exit the client's clock skew |

## Result

New figures are from unseen seeds on Linux 6.1, 6.12 and the newest kernel, old ones from one to three seeds on 6.12. Those marked * precede the crowd's first flight of 32 KiB.

| Scenario | Before, s | After, s | Moves |
|---|---|---|---|
| `shared-jobs:crowded` | 15, 22 | 0.58 to 0.94 in eight runs, and **1.43** in one. * 0.46 to 0.77 in nine | 2,900 to 3,500; now 20 |
| `shared-jobs:slow-guards` | 25, 25 | 0.59 to **1.07** | 1,200; now 21, once 206 |
| `shared-jobs:separate` | 10, 13 | * 0.92 to 0.96, three runs | 100; now 0 |
| `shared-transfers:downloads:slow-downlink` | 1.2 to 1.4 (the prototype's baseline) | 0.45 to 0.52 | Now 0 |
| `shared-transfers:many-uploads` | 0.8 to 1.3 (the same) | * 0.72 to 0.93; with a first flight of 18 KiB once **1.02** | Now 68 |
| `shared-transfers:mass-client-line` | 0.91 | 0.29 to 0.34 | Now 0 |
| `shared-cold-start`: slowest fetch | 0.72 to 0.95 | * 0.37 to 0.68 | Unchanged |
| `shared-jobs:faults`: a kill, an upgrade and a pause | 1.4, 1.4; streams resumed after up to 1.6 s | * 0.88, 0.45 | 1,400; now 20 to 34 |

Each part by itself, on one seed of an earlier build with switches:

| Switched off | `crowded`, s | `separate`, s |
|---|--:|--:|
| Nothing | 0.62 | 0.65 |
| The bulk window | 8.3, with two refused opens; on another seed and build 5.1 | 0.65 |
| The rules for crowds | 5.7, and 3,166 moves | 0.65 |
| Small cells and later stalls | 0.62 | 5.4 |

**Costs.** Four loops of transfers over 300 ms (`shared-transfers:long-path`) moved 26.2, 30.8 and 29.6 Mbit/s, against 27.5, 30.9 and 31.5. Twenty uploads lost 7% in their first 10 s, and 500 downloads moved 18 to 35 Mbit/s in their first 2 s, against 33.
A page of `many-hosts` took 4.3 s instead of 4.0, and `page-load` and `no-credentials` did not change (one seed each). CPU time was not measured. A circuit with one stream does the same work as before.

## Small cells without a signal from the client

Without the bit, `separate` was back at 9 to 10 s. Each option below uses only what one circuit's ends know, or stays between the client and its guard. Longest gap in s, on Linux 6.12:

| Option | Gap |
|---|---|
| A bulk circuit always tolerates a gap of 1.2 s | 12 |
| Stalls come 1.5 s later. This stands for a frame in which the guard says that it still has the circuit's cells | 5.1, 6.6 |
| That, and the guard treats first flights as bulk while the client's `Rate` is under 16 kB/s for each flow | 4.6, 7.3 |
| That, and the floor never passes the `Rate` | 2.1, 4.5 |
| Small bulk cells for a circuit's first 200 kB | 4.2 |
| For its first 100 kB, with the guard's rule | 0.9, 4.3 |
| For its first 100 kB, also in the low-rate first flight | 2.6, 1.0 |
| **Small bulk cells for the first 96 KiB, but large ones for the 4 KiB that a move repeats** | 2.4, 1.0, 1.2; with the receipt below 1.0, 4.1, 4.5, 2.1 |
| That, and also small ones for a transfer that has moved | 1.1, 0.9, 1.2 |
| The chosen one, but small cells after the move of a transfer under 96 KiB | 4.6 and 2.0 on the last two seeds, with half of the moves; 0.9 to 2.4 on six others. Not kept |
| The chosen one with the guard's rule | 1.3, 0.9, 0.9 |

We had expected needless moves to be the whole cause. But 80 large cells take 0.9 s of this line, and without any early move the gaps were still 2 s. The far end used small cells only until its first grant,
which shows nothing: the middle grants at once, because the guard's initial window takes the cells. The gaps of 4 s came after a needless move, whose 4 KiB of repeated data took nine turns of the floor in small cells.

A receipt for the first 32 KiB ends the small cells earlier, which helps a sender that is its own bottleneck. A shared circuit is exempt, since its window selects the size; without that exemption, `service-short-transfers` lost 10 to 30% on three seeds.
The guard's rule was not kept, because a 16 KiB burst would lose its priority on that line. Small cells after a transfer's move were not kept, because every failover would pay for them.

Cost: up to 64 KiB more of a circuit's first transfer travel in small cells, which adds about 7 kB, 96 cells and one receipt. CPU time was not measured.
`download_uses_large_cells_only_once_grants_can_show_the_rate_of_its_last_hop` failed with the former limit of 32 KiB.

## What stands in the way

- **Single runs still exceed a second.** The 1.43 s was not traced. In `slow-guards`, the first answers wait in both directions at a guard that has just started to send.
- **Chat that nearly fills a relay still moves in vain.** In one of four runs of `gradual-chat:slowed`, a queue just beyond the probe timeout's margin of 50 ms stalled most of two dozen sessions within 0.3 s. Their standbys had the same middle, and the
  median exchange then took 0.95 s. A margin of 100 ms would slow every failover by up to 50 ms, and was not tried.
- **A receipt measures both directions.** Beside a full downlink, the uploads of one circuit got 0.5 Mbit/s of 2.3. They reach the rest only once they have moved to the second circuit.
- **Short transfers that stay on one circuit age like a download**, as [the next section](#short-transfers-to-a-service) shows.
- **A circuit with one stream still queues 100 kB.** That is the wait in `cancellation` and `download-then-reset`. A window there would cost every download of a busy relay a receipt for each few cells.
- **First flights come before any signal.** In `separate`, each new stream sends 14 kB in large low-rate cells, which delays the next ones' opens. Those then move in vain. In one history nearly every download moved at its start and returned within 0.2 s. The one with the longest gap moved a third time, to a circuit that it had just left, and had no confirmation for 4.5 s.
- **A far end of 0.4.0 keeps no window**, so a crowd's downloads wait behind its 100 kB, on one circuit.

## Short transfers to a service

In `service-short-transfers`, six relays are saturated. The window had cost the short transfers about 30% against 0.4.0, and the other client's transfers gained as much. Mbit/s on Linux 6.12, with the same seeds in each row:

| Variant | Seeds 1 to 4 | Mean | Seeds 5 to 8 | Moves |
|---|---|--:|---|---|
| 0.4.0 | 2.96, 3.59, 3.15, 2.70 | 3.10 | 3.42, 3.14, 2.93, 3.22 | 27 to 35 |
| No window | 2.93, 3.37, 2.62, 3.06 | 3.00 | | 26 to 35 |
| The window, after [its other fixes](bugs/n-longer-route-collapses-window.md) | 2.23, 2.61, 2.20, 1.09 | 2.03 | 2.45, 2.63 | 11 to 21 |
| **Under eight streams, it always grows like a new one** | 2.88, 3.66, 2.02, 0.82 | 2.35 | 2.64, 3.33, 2.06, 1.25 | 14 to 28 |
| That, and it shrinks by at most a fifth per receipt | 2.22, 3.75, 2.70, 1.22 | 2.47 | | |
| That, and twice the target delay instead | 2.08, 4.22, 2.66, 1.65 | 2.65 | | |

The chosen rule gains 16% on six seeds, which is within the noise of single runs; the model shows its effect. The last two were not kept, because they lengthen the queue of every chat beside a few transfers for an uncertain gain.

Our first guess, that other circuits' turns pass for a queue, explains little. The slowest runs have the fewest moves and the shortest gaps. There, we infer, the transfers stay on one circuit, which is always backlogged and so gets an old download's weight.
Version 0.4.0 regained a young circuit's weight with each needless move, and had a gap of over a second in two of these eight runs, against none. Not tried: declaring the age of a circuit's oldest stream instead of its own.

With twelve loops of transfers, the longest gap was 0.3 to 0.7 s in eight runs, and 1.08 s in one. Single posts took up to 3.5 s.
`window_of_few_streams_follows_a_higher_share_within_a_second` runs the model with and without the rule.
