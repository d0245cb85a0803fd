# Moving a transfer without a gap

## Problem

Bulk waited 619 ms at the median run of `failover`, against a target of 500. Worse, congestion alone caused moves, and those broke P4: on random networks
a download got nothing for up to 9.5 s while its cells kept arriving. At 10 kB/s, 30 kB of useless cells are a gap of 3 s. They are either *stale* (queued on a circuit
that the stream left and returned to) or *duplicates* (resent on the new circuit, but already taken from the old). Figures are from virtual time.

## Useless cells

| Version | Longest gap, `random` seeds 1235 and 1329 |
|---|---|
| A transfer discards the old circuit's data, and never returns merely because its move is overdue | 3.6 and 4.8 s. The new circuit stalled too, and young downloads did not count as transfers |
| It takes all old data, follows the circuit that is ahead, and a return continues at that circuit's offset (3091e6a) | 3.9 and 2.2 s. A new circuit's first flight has priority, so the two kept overtaking each other: eight moves in 4 s |
| **Any stream takes at most 4 KiB of old data. A return before any discard continues at that circuit's offset. After a discard, the circuit counts as stalled until a round trip passes without one** | 1.8 s, and under 0.9 s |

Each figure is one run. The last version bounds duplicates by a constant, and needs no classification. An upload's old circuit likewise stays stalled until a probe behind its cells is answered.

A ping that overtakes the queue at each relay would tell congestion from a fault exactly. We did not build it, because a guard could signal to an exit with it.

Two kinds of move request are now ignored. One is a request that a fault of both circuits delayed, which its send time shows. The other concerns a download that is arriving: its
sender had timed a probe that was queued among its own cells.

## The time of a move

| Part of the gap | Change | Gain, from traces |
|---|---|---|
| The standby was probed only after the stall: 80 to 130 ms | Probe it 60 ms before, when the receipt is already late | 60 ms |
| An upload's first flight repeated old data, so new data waited for `Opened` | The request states the data bytes that the circuit has delivered, which bounds what each of its streams lacks | A round trip or more; such gaps were 580 to 600 ms |
| Two separate pauses counted as a slower path, and raised a probe timeout to 734 ms | A third probe decides | A gap of 1,038 ms |
| A degraded relay's trickle raised the tolerated gap to 1.2 s | It stays within 0.55 s once it has been below that | A gap of 1,538 ms |

Together, the longest gap of `failover` fell from 516, 646 and 664 ms (Linux 6.12) to 463 and 475 (6.1), and with later changes to between 371 and 401 (four runs, both kernels). In real time, nine runs of `degraded-relay` (three cases) had
longest gaps of 285 to 1,550 ms before, and 309 to 808 ms after, with other changes of the daemon in between.

The recoveries after 8 s in `degraded-relay:delay` were no fault of failover. In the traced run an exit's uplink estimate fell to an eighth for 2 s, with an empty FIFO.

## What remains

An upload that its stream window limits pauses often, and so never earns the short tolerance. One waited 1.4 s behind a degraded relay. Transfers wait up to 1.5 s
in `shared-cold-start:fault:endpoint`. We suspect the stale cells of another transfer that leaves their circuit.
