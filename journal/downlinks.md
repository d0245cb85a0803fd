# Downlink bottlenecks

This describes 0.1.0. [Announced rates](ingress.md) have replaced the downlink budget.

A sender's pacer protects its uplink. We expected a downlink to need a second pacer at the receiver, for credit grants.
We measured first, and did not build it: ACKs cross the same FIFO, so the existing loops already see that queue. The
senders' caps shrink, and a relay that cuts its own rate grants credit more slowly.

Single runs on 2 to 4 shared vCPUs, between `f7c00a3` and `d955c5c`.

| Bottleneck | Added p99, ms | Use, % | Jain index |
|---|---|---|---|
| Client, 20 Mbit/s, one guard | 3 | 95 | 1.00 |
| The same with 30 ms of jitter | 6 | 98 | 1.00 |
| The same with three guards | 8 | 96 | 0.67 |
| Client, downlink and uplink both full | 35 | 88, 91 | 1.00 |
| Relay, 50 Mbit/s, 8 senders | 24-44 | 94-96 | 1.00 |
| Relay, 50 Mbit/s, 40 senders | 62 | 78 | 1.00 |

The third and last rows are what a grant pacer would fix. It needs its own estimator, and a round trip does not tell which
direction holds the queue; one-way timestamps in heartbeats would.

## Spacing credit grants

Traces of `relay-downlink` (8 senders) and `relay-downlink-40` show two regimes. If the senders' pacers limit the traffic,
the link is divided by their history, and the Jain index can fall to 0.5. If the receiver's pacer limits it, the queues
stand in the receiver and all circuits are equal. The second is the good one, but there the receiver's rate stayed at
40-44 of 50 Mbit/s. We suspected the estimator, and its samples showed real delay instead: spikes of 8-18 ms at 80% use.
A grant is at least 12 kB, comes back as one burst, and the grants of unrelated circuits cluster.

Spacing them needs no second estimator and no timer. A circuit with over 20 KiB queued is served again soon, so it can
skip its grant while the downlink budget is in debt (6fc7f06). Each figure is one run of 13-15 s, on 3 or 6 vCPUs:

| Variant | 8 senders: added p99, ms | Use, % | 40 senders: added p99, ms | Use, % |
|---|---|---|---|---|
| No spacing | 28, 39, 46, 48 | 89-93 | 49 | 88 |
| **Spacing** | 35, 38, 47, 49, 51 | 94-98 | 17, 42, 44 | 95-96 |
| Spacing, and grants of half the size | 38 | 94 | 18 | 95 |
| Spacing, and urgent grants are charged too | 45, 60, 117 | 95-97 | | |

Spacing recovers the throughput. It does not shorten the tail with 8 senders, which coincides with the receiver's pulses:
its downlink responds to them a credit round trip late, so a pulse seems to succeed.

Three other attempts were not kept:

| Attempt | Result |
|---|---|
| Drop a slow sender's allowance for the transmission of two packets | Still 58 and 331 ms with 40 senders, on an early version of the pulse estimator |
| Let the in-flight cap act on a shared queue below 40 ms | 23-41 ms in six runs, but `greedy-flow` kept 12.6 Mbit/s instead of 19-20. Without the 40 ms bound, a route change stalled circuits for 1.2 s |
| Also space the grants of circuits that wait several round trips for a turn | On a middle with a symmetric 10 Mbit/s link and 8 senders: 58 and 124 ms, against 96 and 97. One grant takes 10 ms there, so that case needs smaller grants |

## Small grants on slow links

Most relays have symmetric links, and a slow one missed P3 although its uplink FIFO was empty. Spacing 12 KiB grants did not
help, and neither did capping spaced grants at 6 KiB: a quarter of the bytes still went out as urgent grants of 16 kB. What
works is packet conservation. Each cell that leaves a standing queue is granted at once, so the input inherits the pacer's
spacing. `symmetric-relay`, 15 s runs, two at a time on 4 vCPUs:

| Grant | Added p99, ms | Goodput, Mbit/s |
|---|---|---|
| 12 KiB or more | 68, 103, 107 | 4.6-5.9 |
| 4 KiB | 33 | 6.1 |
| 2 KiB, within the self-tuning window | 53 | 5.8 |
| **2 KiB, within the initial window** (`1c86957`) | 9, 12, 14 | 6.7-6.8 |

The third row surprised us. The self-tuning window moves with every drain, which probably turns even drains into uneven
grants. We had also expected small grants to cost goodput. Here they raise it, because the estimator no longer reads the
downlink's queue as a slow uplink. With a fast downlink and 40 senders they cost 3% (6.93 to 6.71 Mbit/s).

An untuned case with 25 Mbit/s, 70 downloads and 70 ms links went from 44 and 78 ms to 5 and 13. At 50 Mbit/s, grants of 6 KiB gave
22 and 49 ms against 35 and 43 (8 and 40 senders, one run each), so the rule ends at 32 Mbit/s.

## An exit's downlink

Servers obey no credit. Random topologies showed that an exit with a symmetric link and many short downloads queues
40-120 ms in its downlink. The estimator reads that as a slow uplink, so use falls too. The runs below are `saturated-path`
with 50 Mbit/s downlinks, a server 10 ms away, and ten more flows that fetch 100-500 kB repeatedly.

| Destination's receive window | Added p99, ms | Downlink FIFO p99, ms | Use of the middle, % |
|---|---|---|---|
| The kernel's default | 90 | 47 | 87 |
| 16 KiB, then autotuning | 83 | 45 | 79 |
| The same, clamped to four times the recent read rate | 103 | 48 | 77 |
| 16 KiB, then 256 KiB at the first underrun (`c8ea0c2`) | 82, 89, 96 | 42-55 | 76-82 |
| Widened by a quarter of the bytes received | 39, 56 | 13, 16 | 89, 90 |
| **Widened by a fifth, from the start** (`d955c5c`) | 36 | 16 | 82 |

Widening in steps made an idle 1 MiB fetch about 50 ms slower, and costs more round trips to a distant server.

### A small fixed buffer drops segments

Some of those runs had one bulk gap of 1.1 to 1.6 s, and one download stalled for 2.75 s after a pause of the exit. The
exit's kernel counted hundreds of `TCPRcvQDrop`: it offers a window from an estimate of the overhead per segment, and
with a fixed `SO_RCVBUF` it drops what does not fit. The server then backs off for as long as the buffer stays full.

| Buffer | Kernel drops in 25 s | Added p99, ms | Downlink FIFO p99, ms |
|---|---|---|---|
| Fixed at each step | 625 | 49 | 11 |
| Autotuned | 0 | 95, 112 | 51, 53 |
| **Autotuned, and set back to the step after each read** (`5c035f9`) | 0 | 58, 63, 68 | 17-23 |

[Destination windows](destination-windows.md) has the design that replaced these.

## One budget, only where the downlink queues

After those changes, 13 of 59 runs on new random networks still added over 50 ms, all at a symmetric relay. There were four
grant rules by then. Only one charged the budget, and the one for a new transfer granted four bytes per byte drained.

The whole networks were too noisy to compare variants, because paths differ between runs. We cut each failing relay out into a
scenario: `symmetric-churn`, `symmetric-short-fifo` and `symmetric-slow-exit`. Each cell is one 20 s run, six at a time on
6 vCPUs: added p99 in ms, then the downlink FIFO's p95, which is the steadier figure.

| Variant | Churn | Short FIFO | Slow exit | `symmetric-relay` |
|---|---|---|---|---|
| Before (`80cac59`) | 76 / 31 | 74 / 19 | 86 / 37 | 21 / 6 |
| Every grant is charged, and only the initial window is guaranteed | 51 / 22 | 94 / 20 | 122 / 37 | 40 / 18 |
| The same, and a sender's flight grows by at most half per round trip | 72 / 31 | 49 / 18 | 101 / 33 | 51 / 26 |
| No guarantee: grants and reads wait for the budget in a queue | 40 / 16 | 97 / 22 | 75 / 34 | 47 / 18 |
| Also: slow queues are refilled cell by cell, and unused credit is at most 1.5 round trips plus 8 KiB | 57 / 23 | 44 / 16 | 60 / 23 | 16 / 5 |
| Also: no [autotuned buffers](destination-windows.md), a budget at the cruise rate, a smaller overdraft | 39 / 16 | 31 / 9 | 59 / 23 | |
| **The same, but reads do not wait** (`93d3ee6`; 30 s runs, each on its own machine) | 42 | 35 | 70 | 12 |

We expected the second row to be enough: if invitations never run more than 14 ms ahead of the rate, how could 47 ms queue?
A trace of invited and arrived bytes per 20 ms showed it. Senders sat on 300 to 560 kB of credit while they served other
circuits or while their own pacers recovered, and then released it at once. **Pacing invitations bounds nothing unless unused
credit is bounded too.** One finished transfer had left 290 kB behind on a path that holds 40.

Two more guesses were wrong:

- We thought that the budget could replace the cell-by-cell refill of slow queues. It doubled that scenario's delay in every
  form that we tried. A refill per drained cell inherits the pacer's spacing exactly, and a bucket only on average.
- We thought that grants of two cells would do there. Fair queueing probably keeps circuits in step, so that all of them grant
  in the same round.

`relay-downlink` went from 17-37 to 19-34 ms, which is no change. Its Jain index fell to 0.94 in 3 of 10 runs, because a
channel that drained often took the budget ahead of those that waited. With a strict queue (`e6cede5`) it was 0.97-1.00 in six.

### Deciding when to pace

Pacing has a price: a transfer accelerates by half per round trip and not fourfold. So it must stay off where the downlink is
not the problem.

| Evidence of a full downlink | Result |
|---|---|
| The estimator sees a queue, and no burst has arrived at over 1.5 times the uplink's rate | Equal relays in a line look symmetric. `page-load` took 1.79 s instead of 1.30 |
| The heartbeats of all links arrive over 10 ms late, for 30 ms (`93d3ee6`) | Right in the lossless scenarios. But loss recoveries make links late too: the lossy download at 200 ms fell to 17% of plain TCP |
| **The same, and the estimator's probes see that delay as well** (`9835a5b`) | Not triggered in three lossy runs, which reached 88, 94 and 115% |

Heartbeats already carried the time since the previous one, for [liveness](liveness.md), so one-way delays cost no wire change.

A symmetric relay will have lossy peers, so we also forced pacing on in those runs. They fell to 13-14%, for two reasons.
Little unused credit cannot bridge a recovery, so a link that alone was late keeps ordinary grants for 3 s. And a budget at the
estimated rate never lets a queue stand, so no pulse is filled and the estimate cannot rise. The budget now grows with the cube
of the time since the last queue. With pacing forced on every 20 s, the two downloads reached 83 and 121%.

### What remains

A new connection to a nearby server brings 16 to 25 kB at once, which is 13 to 20 ms of a 10 Mbit/s link, and a round trip
crosses that FIFO twice. `symmetric-slow-exit` therefore still misses P3.

| Not kept | Added p99 there, ms; 56-70 without |
|---|---|
| Reads of starved streams wait for the budget, like grants | 55-71. A waiting download also looks idle to the scheduler |
| Windows of bulk streams shrink with a time constant of 100 ms, not 750 | 69, 79 |
| 30 ms, and `TCP_WINDOW_CLAMP` follows the window | 54, 66, for one more system call per read |

The promise check tried three symmetric 10 Mbit/s relays in a line, with 30 downloads and 6 uploads. Pacing gains nothing
there: the path adds 42-81 ms, against 65-73 before and 10-12 with unshaped downlinks. No single FIFO exceeds 33 ms at p99.
At 50 Mbit/s the same line went from 31-46 to 20-38 ms.

`home-relay` has no downlink queue, so it lost its small grants. Its added p99 fell from 12-18 to 6-16 ms, and its goodput
from 6.4 to 6.05 Mbit/s. The probable cause is that a slow circuit waits longer for a large grant, and then sends small cells.

[The downlink's own rate](downlink-rate.md) replaced the budget's rate and its accounting.

Not built: a rate limit that the receiver announces to each sender. Limits whose sum fits the downlink would move the standing
queues to the senders, and with them the receiver's priority order.
