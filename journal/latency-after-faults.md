# Latency after a fault

## Problem

`fault-random` missed P3 in 7 of 11 seeds, by up to 713 ms. At `6417650` it had missed in 3 of 14, by at most 96 ms.

A seed takes five minutes and does not fix the paths, so a bisection would have measured mostly noise. Instead a temporary patch logged
every write of every circuit: its wait, class and credit, the socket's TCP state and the uplink estimate. Joined with the history, that
gives each slow exchange's way through all hops. Figures are single runs on six vCPUs of a shared machine.

We had suspected the downlink budget, the rank of a circuit's first cells, the share of short transfers and the smaller overdraft. The
traces showed other causes.

## Resumed downloads were new again

A transfer's first two seconds weigh 256 times as much as the rest, and each hop timed that per circuit. After a fault, every download on
a new circuit had that weight. The 40 kB backlog of a chat stream got an equal share among them, one cell every 30 ms, and took 0.8 s.

| Option | Result |
|---|---|
| Serve a resumed backlog as interactive | Not built: relays would have to believe a claim of priority |
| Hold downloads back at the client after a fault | Not built: it spends P2's margin, and helps only that client's own streams |
| **The origin declares a long transfer in each cell, and the stream remembers it** (`f2d4f27`) | The mark can only demote |

With clients paused for 6 to 25 s, streams to an endpoint added 1,128 ms before the change, and 192 and 478 ms in two runs after it. In
the traced run, their backlog then had about 90% of what the guard sent. Streams to a server showed no gain: 1,049 ms before, 1,742 and
965 after. In the worst run both clients had the same guard, which first spent 1.7 s on the circuits of the fetches that had queued up.

## A cut counted as congestion

Seed 212 still added 661 ms, all after a cut of one second that every link survived. After a timeout TCP resends its whole window, and the
links' timers expired at different times. The estimator saw excessive loss in four intervals in a row, went from 1,230 to 281 kB/s, and stayed
there for 3 s. The same retransmissions moved the links from Reno to BBR to CUBIC, one of them with a window of four segments.

| Retransmissions that are ignored | `fault-short-cuts`, added p99, ms | `fault-random` 212 |
|---|---|---|
| By the estimator, while the window is one segment | 2,308 and 20 | 661 |
| **By the estimator and the algorithm's selection, until the timeout's window is acknowledged** (`a203ec3`) | 10 to 14 in four runs | 25 |

The risk was a real overflow that shows only as timeouts. `short-fifo`, `lossy-path` and `greedy-flow` kept their goodput within 1%.
`rate-collapse` had 25 Mbit/s instead of 26, and a lower delay.

## Idle streams went first

A client runs at most 256 builds at once, in the order of their requests. In `mass-resume` with one client, whose 2,000 other streams were idle,
chat waited 1.1 and 1.4 s after the kill. Now only one idle stream at a time joins that queue (`d1e617e`), and chat waited 0.6 s twice. All four
runs were short of CPU. A fixed delay for idle streams would have slowed them when nothing else waits.

## What remains

**A backlog needs its transmission time.** The checker allows 500 ms, which is about 550 kB at 10 Mbit/s. Twelve chat streams collect that in an
outage of 11 s.

**The exit's connection to a server has TCP's backoff.** Repeated cuts of one exit stalled streams for up to 67 s, which is longer than the checker
excuses. That explains the two P4 failures that we traced: in 4.1 s the exit received nothing from the server, and a gap of 1.2 s ended an upload's
long stall at the exit. We found no way for a receiver to make a server retransmit. `TCP_RTO_MAX_MS` would bound the exit's own side, but Linux
derives the connection's lifetime from it: with 1 s, an outage of about 15 s aborts it. We did not build that.

**Three faults on one circuit.** In seed 228 the client is paused, 1.6 s later its middle is cut, and the exit is paused 3.66 s after that, just before
its heartbeat timeout. The endpoint hears when the exit wakes, 5.9 s after the cut. It cannot hear sooner, because a pause of 2.2 s must close no link.
The checker restarts its clock only for faults within 5 s of the first. We left it that strict, so this seed fails.

**Gaps on lossy paths are TCP's.** In a gap of 0.99 s in `false-teardown`, the guard wrote a cell every 0.1 s to a socket in loss recovery, and the
client received them all at once. In one of 0.97 s, three hops were in recovery.

**A lost reset.** The independent check's finding 22 was a reset 46 ms before an exit's output was cut for 2 s, with a one-way delay of about 35 ms. A
reset is the only segment that TCP does not retransmit, and a FIN in its place would be a false end of file.

**A backlog is not low-rate.** In [finding 14](promise-check.md), a stream of 14 kB/s collects 28 kB in a 2 s pause, which exceeds the low-rate
burst. On `1e0d7e4`, 2 of 16 periods that began 1 s after a pause added over 50 ms (61 and 100). In both, the slow exchanges that we listed were
uploads of such streams within 1.3 s of the pause's end, while typing and chat added at most 17 ms.

**Stopped readers delay nobody.** We could not reproduce finding 13. Beside 80 and 160 stopped transfers on 50 Mbit/s relays, added p99 was 33 to
42 ms in the 3 s in which they filled their buffers. In twelve later periods it was 2 to 4 ms in nine, and at most 38 ms. The finding's chat probably
[shared its circuit](circuit-building.md#who-leaves-a-shared-circuit) with those transfers while they started.

## Two errors of the checker (`97146b8`)

It reported a teardown after 14 s for a circuit that an exit had accepted while its output was cut. The client learned of that circuit only after the
cut, and it worked. A circuit is now complete when its acceptance arrives. The checker also overlooked a cut of the exit that began while a stream was
detached, and reported the server's backoff as a gap of 3 s.
