# Where a refusal waits

Refusals missed their p99 of 10 ms in a handshake flood (10-35 ms), on a CPU-bound guard (10-17), and at a saturated
exit (30-33). We suspected the receive buffer and the order of ready links. Neither showed up. We timed each refusal
from its arrival to its write, recorded the kernel's scheduler with `perf sched`, and plotted latency against the
request's index. Figures are from `cargo bench --bench overload` on four vCPUs, one of them the guard's.

## The benchmark

Latency peaked at requests 8,192, 16,384 and 32,768 of each link, at up to 35 ms: the requester's vectors doubled
there. It also shared a thread with the verification of 2 Gbit/s of downloads. With preallocated vectors and a thread of
its own (95070ed), the *unchanged* daemon had a p99 of 6.0 ms in `handshake-backlog`. So the apparent regression from
5.9 ms was probably never in the daemon, and figures from before and after that commit are not comparable.

In `cpu-bound` four busy threads share the other three vCPUs, and the requester still waited up to 6.5 ms for one.
That is not the whole remainder: on bee00e8 the p99 was 6-32 ms, and 17-27 with two more vCPUs. The machine was busier
then, and the old daemon and benchmark took 13 and 50 ms in alternating runs. [Huge pages](#huge-pages) were the likely cause.

## The handshake thread

On the guard's core, the data path and the handshake thread alternated at the kernel's 4 ms tick, and a refusal could
lose one turn before its read and another before its write. Two runs of each variant in `cpu-bound`, with a short time
slice for the requester to hide its own wait:

| Variant | Refusal p99, ms | Downloads, Gbit/s | Handshakes per second |
|---|--:|--:|--:|
| Unchanged | 8.7, 8.8 | 1.9, 2.0 | 6,300-6,500 |
| Slices of 0.5 ms for both threads (`sched_setattr`) | 8.6, 9.5 | 1.4, 1.8 | 5,500-6,700 |
| Handshake thread at nice 5 | 4.9, 7.2 | 2.9, 3.9 | 3,500-3,700 |
| **It yields after each full batch** (81de16e) | 5.4, 6.1 | 2.5, 3.2 | 3,900-4,800 |
| It yields, with short slices | 5.7, 6.2 | 2.6, 2.7 | 5,500 |

We had tried yielding before and dropped it, when the benchmark's own delay hid its gain. It takes handshakes away only
while open circuits want the CPU: beside 45 Mbit/s the rate was 9,000-12,000 a second against 9,600-10,400, and the
flood's p99 fell from 5.2 to 2.6 ms. A nice value would also lose against every other program on the host, even without
a backlog.

Yielding has that flaw too, as we saw only later: beside nine busy threads, a burst's median admission time rose from
12-62 to 227 ms. The thread now yields only while over 1,000 requests wait (fe7ced0), which restored 10-55 ms.

Short slices (442c35e) need `unsafe` and Linux 6.12. We expected them to help beside nine busy threads
(`cpu-contention`), but the p99 was 5.9-24.7 ms with them and 5.8-15.0 without.

## Control frames ranked as bulk

A link's control frames should go first up to a tenth of the uplink. Their arrivals were scaled to that share, but served
bytes decide the class, and those were not. Above 40 kB/s, or after a burst of 20 kB, a link's refusals, credit and
teardowns took turns with downloads. In a sample of writes that had waited over 6 ms, 14 of 16 were of that class. The fix
(fd14aa5) reduced such writes from 72 to 39 and from 253 to 169 in the two floods; the rest waited for the CPU.

That share is per link, and every flood had eight links. With 100 links and 10,000 requests a second (`many-links`), one
packet for each refusal filled a 10 Mbit/s uplink. Each link had less recent traffic than a typing session, and ranked
ahead of it. Answers to circuit requests now also have a common share (501be54):

| `many-links` | Typing p99, ms | Refusal p99, ms |
|---|--:|--:|
| Before fd14aa5 | 1,588 | 30 |
| With it | 3,411 | 19 |
| **Beyond a quarter of the uplink, answers rank with the floor** | 3-5 | 51 |

Open circuits come first. At a third of that request rate, still 50 times the circuits that fit, refusals take 0.7 ms. A
common share for all control frames would be simpler, but a flood would then delay other links' heartbeats and credit.

## The uplink's FIFO

In `fault-full-exit.toml` the slow refusals that we traced spent at most 0.2 ms in the daemon. Every one fell into one of two episodes in the
exit's FIFO: the estimator's first large pulses (10-25 ms), and the instant at which 190 downloads start (21-46 ms). Most
of the run's refusals happen just then, so a quarter of a second decides the p99. No packet can pass that FIFO, so only the
[estimator](uplink-estimator.md) and the [destination windows](destination-windows.md) can shorten it.

Since d057be3 the pacer repays its ACKs, and the second episode takes 11-27 ms. The first remains. Comparing the interface's
counter with the pacer's showed no uncharged traffic, but a pulse at four times an estimate of 17-21 Mbit/s, which queued 25-29 ms.
The p99 was 12 to 60 ms in twelve runs, most of them shortened, and 100 ms in another that we did not trace.

A full relay could tell its neighbours to refuse in its name. We did not build that: it adds state to every link, and the
first refusals of a burst would be as slow as before.

`interactive-load` became slower between 97146b8 and 501be54: during the flood, typing's median went from 2 to 13-23 ms,
and the refusal p99 from 0.4-4.2 to 3.6-16.5 ms. By calculation, typing, refusals and ACKs need 103% of that uplink. The
cause was [ACKs that were never sent](#acks-that-were-never-sent).

## TLS handshakes

We believed that uncharged TLS handshakes caused another client's 57-62 ms during a flood of 1,000 opens at 4 Mbit/s. But
those opens share one link. In eight records the chat p99 was 93-127 ms *before* the flood, with two downloads on three
saturated hops, and 97-158 ms during it (idle: 68-75).

Handshakes did break the promises in a case that no test had. With ML-KEM each sends 2 kB outside the scheduler. 1,000
connections a second, for 3 s, at a saturated 10 Mbit/s guard:

| Version | Chat's added p99, ms | FIFO drops | New connections |
|---|--:|--:|---|
| Unpaced | 2,800 | 3,090 | All served, p99 4.1 s |
| Paced at 40% of the capacity, and charged to the pacer | 36 | 0 | All served, p99 8.4 s |
| **And refused beyond a second of backlog** (bad5c25) | 48, 49 | 0 | A third served within 1.1 s, the rest refused at once |

We chose refusal, because the initiator can use another relay. Without a known capacity, handshakes are charged but not
paced: at the starting estimate a restarted gigabit relay would need 30 s for 3,000 links. In three of eight runs the guard
paced nothing, so it cannot have confirmed its capacity yet, and the added p99 was 2.0-2.6 s. That case has [its own entry](connection-floods.md).

A fixed charge of 2,000 bytes was wrong for peers without ML-KEM, and raised the estimate of a 10 Mbit/s link to 14.3. The
charge now follows the ClientHello's size (b5b8553). That gave 11.5, because the test's ClientHello is padded.

## ACKs that were never sent

Every read was charged half an ACK per segment. In `interactive-load` that came to 64 kB/s, while the sockets' counters showed
20 kB/s of pure ACKs: the next write carries the rest. The difference made a link with 1% to spare 3% overfull. An ACK now counts
from its first byte, and a write within 40 ms takes it back (9945e66). Three alternating runs:

| Refusal p99 / typing p99, ms | Before | After |
|---|---|---|
| `interactive-load` | 6.4-12.7 / 41-54 (15 / 54 in earlier runs) | 2.6 / 7-10 |
| `many-links` | 51-52 / 3-4 | 19-20 / 3 |

`saturated-path`, `typing-1000` and `home-relay` did not change. Two further ideas gained too little, in one run each: ranking
control frames 100 ms earlier (2.9 against 2.5 ms), and another share for answers in `many-links` (a half: 34 ms, a quarter: 23, a
hundredth: 18).

What remains of `many-links` is arithmetic. Each link asks every 10 ms, so answers within 10 ms need a packet each: 940 kB/s, beside
about 290 of typing and the downloads' floor, on 1,220. At 10, 70 and 100 times the capacity the p99 is 0.8, 0.5 and 0.6 ms.

**The change broke `opening-burst`.** Its longest gap rose from 0.84 to 1.0-2.1 s in about half of the runs. The false charges had
kept padding out of the first drain, and without bulk writes the estimator abandons a drain. With them it waited for the
route's delay to prove constant, and restarted from pulses of 6%. Six runs of each remedy, five of the first:

| Remedy | Runs with a gap over 0.9 s |
|---|--:|
| No padding during a drain | 2 |
| Padding is not a bulk write | 0 |
| **Without a capacity, large pulses follow a route change** (f4c82f4) | 0 |

We took the last, because the second also suspends drains on a link that really is full. `jitter` did not change.

## Huge pages

`cpu-bound` had two kinds of run, with a p99 of 5-7 ms or of 16-21. We expected the kernel's scheduler. But in a fast run
`perf sched` showed the guard's data path off its CPU for at most 4 ms, and the requester for up to 12. Slow runs became *more*
frequent with two more vCPUs, which makes the guard the bottleneck. Timing each loop iteration found series of 30-70 that took 9 ms
of CPU time each, while the queues grew by 90 MiB. Each contained one page fault: the first touch of a huge page takes 7.6-8.6 ms on this virtual
machine, also in a five-line program.

| Six vCPUs | Refusal p99, ms | Typing p99, ms | `busy-middle`, cores |
|---|---|---|---|
| Huge pages while busy | 16.5, 17.0, 17.4, 17.9 | 72-139 | 0.55, 0.57, 0.58 |
| Never | 5.3, 5.5, 5.7, 5.7 | 16-26 | 0.53, 0.61, 0.62 |
| Not for 1 s after 5 MiB of growth in a 50 ms sample (ffaab11) | 7.1, 9.3, 9.3, 15.1 | 27-120 | 0.55, 0.60, 0.62 |
| **The same in a sliding 100 ms** | 3.6, 5.4, 5.4, 5.7, 6.8, 10.5 | 16-36 | 0.57 |

The CPU figures are within their noise, and five of those runs had a late delay line. We kept huge pages for memory that grows
slowly, because an [earlier comparison](busy-relay-cpu.md) of user time showed their gain, and `khugepaged` can convert the rest later. A
busy middle starts with 60-80 MiB of them instead of 110-210. The `cpu-bound` scenario's middle relayed 4.2-4.6 Gbit per CPU-second
with the third row, and 4.2-4.4 with the first.

## A shared or stopped CPU

In `cpu-contention` the data path ran for 307 ms of 3 s, as did each of the nine busy threads, and waited up to 31 ms in the run
queue. It needs about a tenth of the core, so whether a run passes depends on the host's speed. Only a larger weight helps:

| Nice value | Refusal p99, ms | Typing p99, ms |
|--:|---|---|
| 0 | 5.6, 6.4, 14.4 (6-28 in five earlier runs) | 12-24 |
| **-5** | 4.7, 6.0, 6.1 | 11-13 |
| -10 | 5.6, 5.8, 6.6 | 10-13 |

The systemd unit sets it (b1e34f6). An unprivileged daemon cannot, and the benchmark does not. In `event-loop-lag` the
process is stopped for 45 ms at a time, and the p99 is 47.

## The congestion window

In three runs of `fault-full-exit`, all but two refusals over 10 ms were requested within one 0.4 s, as 300 circuits open. The slowest spent 12-20
ms more than the path's delay on the way *to* the exit, and 11-37 on the way back. We had blamed the FIFO alone. But `ss` showed the
middle's socket with 53 of 53 segments in flight and requests unsent, and the exit's with 26 of 26. Each small write takes a whole
segment of the window, and the excess waits a round trip. The p99 stays at 25-34 ms, against 28-44 before.

Not built: combining small writes when the window is nearly used. It would delay every interactive cell on such a link a little, to
spare some of them a round trip.

## At 50 Mbit/s, with the rate controllers

Two of the misses were properties of the benchmark. `many-links` asked for more packets than 10 Mbit/s carries, and
`event-loop-lag` counted the time in which the guard was stopped. The first now runs at 50 Mbit/s with the same 10,000 requests a
second, and the second subtracts the pauses. So these figures are not a gain over the earlier ones. One run each, on a busy shared host:

| Case | Refusals | p99, ms |
|---|--:|--:|
| `many-links` | 48,292 | 4.2 |
| `event-loop-lag` | 3,789 | 2.8 |
| `max-circuits` | 4,541 | 2.3 |
| `descriptors` | 2,388 | 2.2 |

A full exit on a symmetric 50 Mbit/s line still misses. In virtual time, before the downlink controller, four seeds gave 26, 32, 85 and 134 ms
against 37 to 72 for the first release; in the one that we traced, requests were late by up to 49 ms while the exit's downlink FIFO held up to 36. With that controller, three runs in real time gave
13, 21 and 23 ms, the first two with a late delay line. In two of them most slow refusals fall in the first half second, as 300 circuits are requested at once, and lose up to 31 ms
on the way *to* the exit and at most 8 on the way back. That is about one round trip, which again suggests the middle's congestion window. We did not confirm it.

That guess was wrong. In `fault-full-exit:symmetric`, nearly every slow refusal coincided with 4 to 24 ms in the exit's downlink FIFO, as hundreds of servers' windows opened at the
start of the load or after a mass resume. With the later changes to those windows and to the estimators, the p99 fell from 16 and 31 ms to 10.1 to 12.2 (four seeds, virtual time). That still misses.

## Behind low-rate cells

A quiet circuit's cell and a control frame have the same rank, so they leave in order of arrival. When 300 streams closed at once on a full 10 Mbit/s middle, refusals waited
behind their cells for up to 150 ms. No flood had shown that, because its typing sessions have recent traffic and rank later. A refusal now goes first among low-rate flows, within the share for
answers. The p99 of about 50 refusals a run fell from 29-93 ms to 2-13 ms (four seeds).

At `2913c40`, on four quiet machines with the guard on one CPU, the p99 was 0.4 to 3.7 ms for `many-links` and 1.2 to 4.4 ms for `event-loop-lag`.

Still open: in `interactive-load`, typing alone takes about 80% of the uplink. Its p99 was 140 ms before the flood and 1.4 to 2 s during it, in two runs.
