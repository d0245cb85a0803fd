# The generated network's slow exits

## Where the time goes after 0.4.0

This is the table from before the work on speed that followed 0.4.0. The sections after it are from before that release.
It has `generate --relays 160 --clients 1500 --rate-divisor 20` with `b72fde2c`, in real time on an idle 32-core AMD EPYC guest, on seeds 101 to 103.
Packets were 0.4 to 1.1 ms late at p99, so all six runs are valid. A cell has the three runs' range.

| Phase | Half | 90% | p99, or last | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| A relay is listed, s | 8.8 to 10.0 | 11.9 to 12.0 | Last 13.5 to 14.6 | About 5 | A test of the line, a reachability test and two directory epochs; estimated |
| A client is ready, s | 10.5 to 11.1 | 11.2 to 12.7 | Last 11.2 to 14.2 | About 8 | And one update interval |
| A download's first byte, ms | 255 to 323 | 444 to 491 | 605 to 634 | About 250, 450, 610 | The path's round trip |
| An exchange over its flow's idle median, ms | 9.4 to 10.1 | 23 to 24 | 42 to 48; last 69 to 214 | 14 at p99 | Four queues of one cell at 5 Mbit/s |
| Added p99 across saturated relays, ms | | | 49, 38, 43 | 14 | The same |
| The same in the first 15 s | | | 58, 47, 48 | 14 | |
| A refusal, of 6 to 16, ms | | | 29, 10, 13 | 3.5 | One cell at 5 Mbit/s |
| Downloads, Mbit/s | | | 64.7, 67.4, 67.5 | 80 | [The maximum flow](#the-maximum-flow-and-where-the-rest-goes) |
| **With 20% cut off:** a stream that keeps its far end and a guard stalls, ms | 449 to 465 | 1,093 to 1,213 | **2,778, 2,825, 2,146**; last 4,703 | 250, 450, 610 | One more round trip |
| One that keeps its standby too | 253 to 321 | 490 to 560 | 795 to 1,213 | The same | |
| A refusal, of 380 to 645 | | | 17, 20, 15 | 3.5 | |
| Teardown | | | Last 3,314 to 3,340 | 3,000 | The link timeout |

Under load the machine was 47 to 48% idle, 30 to 31% in the kernel and 21 to 22% in user code, and never waited for a disk. The relays took 7.7 to 7.9 cores for 380 Mbit/s.
So nothing waits for a CPU. The median exit used 81 to 84% of its uplink.

**Why the last were last.** Of the slowest 1% of the exchanges, 67 to 86% crossed a saturated exit, as did 55 to 77% of all. But 71 to 85% lay in the first 15 s, which have 35% of all exchanges.
So the tail follows the start of downloads more than a full line. That 1% is only 12 to 14 exchanges, which is why the p99 varies by 11 ms between seeds.
At a fault, streams with a standby are within twice their limit. The others wait for timeouts and further middles, and take 3.5 to 4.6 times their limit.

## After that work

`96198ee0` (0.4.0) and `0dd08609` alternated on seeds 901 to 903. The machine's host was contended, so four of the twelve runs are no results, one in each column. A cell has the other two. Times are in ms.

| | 0.4.0 | New | 0.4.0, 20% cut off | New, 20% cut off | Limit |
|---|---|---|---|---|--:|
| Packets late, p99 | 0.4, 1.7 | 0.5, 1.2 | 0.8, 2.8 | 3.5, 3.2 | 4 |
| An exchange over its idle median, p50 | 11.6, 10.2 | 9.8, 11.4 | 10.9, 10.5 | 13.0, 11.5 | |
| p90 | 26, 23 | 23, 25 | 24, 25 | 29, 27 | |
| Added p99 across saturated relays | 39, 33 | 44, 39 | 32, 49 | 46, 56 | 14 |
| The same in the first 15 s | 46, 39 | 57, 41 | 37, 45 | 54, 46 | 14 |
| Longest gap of a download | 809, 706 | 627, 625 | 636, 933 | 891, 628 | |
| Refusal p99 | 13, 18 | 9.8, 2.8 | 45, 26 | 19, 23 | 3.5 |
| Downloads, Mbit/s | 63.7, 62.8 | 63.3, 65.0 | 56.2, 59.6 | 63.1, 58.9 | 80 |
| Stall of a stream that keeps its far end and a guard, p50 | | | 389, 466 | 365, 321 | 250 |
| p90 | | | 1,094, 1,091 | 831, 714 | 450 |
| p99 | | | 2,050, 2,003 | 1,541, 984 | 610 |
| Last | | | 6,992, 4,086 | 1,615, 1,265 | |

The new build's invalid run with the cut had a stall p99 of 1,728. The later rule that [only two silent relays count as a failure](silent-relays.md) has not run at this size.

**The stalls have improved, and the delay has not been shown to.** An earlier batch had 43, 38 and 36 ms for `b72fde2c`, against 40, 34 and 32 after the [changes to the exits](window-announcements.md). Here the new build is 5 to 14 ms worse in every comparison of that row.
Its runs with the cut had later packets, and the p99 rests on about a dozen exchanges.

So we suspected a regression, and repeated the steady case with six seeds from 701, alternately, on a quiet host. All twelve runs were valid, and show none:

| | 0.4.0 | `70b30be3` |
|---|---|---|
| Added p99 across saturated relays | 39.8, 40.2, 45.4, 35.3, 41.7, 38.6 | 37.4, 48.0, 45.2, 36.8, 33.1, 36.1 |
| Its median | 40.0 | 37.1 |
| The same in the first 15 s | 55, 49, 67, 38, 48, 53 | 41, 53, 35, 47, 51, 48 |
| Excess p99 of all flows | 44, 42, 49, 39, 45, 40 | 42, 43, 41, 41, 36, 40 |
| Refusal p99, of 1 to 18 refusals | 19, 4, 7, 12, 5, 18 | 11, 35, 1, 8, 9, 16 |
| Downloads, Mbit/s | 66, 66, 68, 63, 67, 65 | 65, 69, 68, 70, 65, 71 |
| Longest gap of a download | 634 to 892 | 603 to 811 |

One build varies by 10 to 15 ms between seeds, so two runs cannot show a difference of 5.

With 20% cut off, after the repairs of teardowns and admission, on seeds 801 to 803 (all valid):

| | 0.4.0 | `3ec7fff6` |
|---|---|---|
| Stall p50 | 485, 419, 440 | 415, 411, 367 |
| p90 | 1,350, 1,182, 1,231 | 1,061, 1,115, 715 |
| p99 | 2,267, 2,355, 2,103 | 2,428, 1,807, 1,291 |
| Last | 2,268, 3,584, 5,980 | 6,370, 1,899, 1,812 |
| Added p99 in the first 15 s | 44, 45, 38 | 29, 55, 52 |
| Refusals | 237, 375, 369 | 557, 506, 690 |
| Longest gap of a download | 995, 890, 873 | 892, 803, 2,533 |
| Downloads, Mbit/s | 60, 60, 60 | 60, 62, 57 |

Those stalls are longer than the 1,541 and 984 above, on other seeds. We have not told the seeds' effect from that of the later changes. The gap of 2.5 s is not traced; that run's host withheld the most CPU time.

**What stands in the way now.** A stall waits 0.85 s for a heartbeat, and then for a build over new links ([silent relays](silent-relays.md)). A download's first window queues for about 18 ms at a slow exit, and a smaller one cuts replies.
The measurement needs more probes, or more runs, to resolve 5 ms.

## Problem

`testnet generate --relays 160 --clients 1500 --rate-divisor 20` added 44 to 50 ms at p99 and carried 54 to 58 Mbit/s with 0.3.0. Afterwards it added 81 to 164 ms and carried 49 to 50
([many machines](many-machines.md#one-large-machine)). The targets are 35 ms, 50 ms in the first 15 s, and 68 Mbit/s.

Its 24 exits are the bottleneck. Most have 5 Mbit/s, where a segment takes 2.4 ms. Each has about 55 chats that pause for 2.5 s, and 4.5 downloads, with servers 20, 100 or 200 ms away.
No other scenario had such pauses, or such distances on so slow a line.

## Method

A temporary patch logged every cell at both ends of each link, the exit's requests, turns and arrivals, and the packets of the exits' lines. A script followed each exchange over its 13 steps,
subtracted the flow's shortest time for each, and replayed the packets through the downlink's shaper to separate its queue from the sender's.

Even 34 relays took over 6 minutes in virtual time. One exit with its share of the load takes one, and showed the same faults. That is now `scenarios/regional-exit.toml`.
Runs of 160 relays used a release build on an idle 32-core host, in real time. Their clients draw new paths in each run, which alone moves the downloads' maximum flow between 125 and 142 Mbit/s.

## Where the time went

The mean of each step over the slowest 2% of the exchanges, in ms:

| Step | One exit, before (three seeds) | 160 relays, prototype (one run) |
|---|--:|--:|
| The exit held the request | **56 to 83** | 1 |
| The exit's downlink, for the request | 6 to 11 | 9 |
| The same for the answer | 4 to 6 | 11 |
| The exit's uplink and congestion windows, toward the server and the middle | 3 to 15 | 15 |
| From the middle to the guard | 6 to 11 | 5 |
| All other hops, and the schedulers' queues | up to 3 | 5 |
| p50; p99 of all exchanges | 14 to 17; 86 to 95 | 12; 42 |

The floor is about 14 ms: an exchange passes four queues of the exit, each behind one large cell. Guards and middles use a third of their lines.

The exits' lines in the prototype's run, in percent, from 12 s after the load's start:

| | Uplink | Downlink |
|---|--:|--:|
| Cells and TLS on links | 70.1 | 11.7 |
| Servers' payload | 6.3 | 60.6 |
| Headers of both | 5.1 | 3.9 |
| Bare ACKs | 4.1 | 4.8 |
| Packets under 200 bytes: heartbeats, credit and probes | 3.0 | 3.8 |
| Idle | 11.3 | 15.3 |

The downloads' cells had 78 Mbit/s. Their maximum flow is 140 Mbit/s of whole lines, from which chat, uploads and the overhead above leave about 90.

## Causes

**1. A request after a pause of 2 s leased 8 to 27 kB for an answer of 2.5 kB.** The prediction counted the next answer as a whole window, beside those of the last 0.25 s, and a slow exit has only three of those.
Each lease put the budget 15 to 40 ms in debt, for which the next request waited. The unused leases then returned as a higher rate, in bursts. This came with [window leases](window-leases.md), and is the regression.

Outside a burst, the answers of the last 2 s now predict the next. At first they were only the prior for those of the last 0.25 s, so that each new download still held chat for a moment. A burst is more held and awaited requests than their mean plus three standard deviations, and is judged as before.
A request whose answer is likely to be small does not wait for one large lease either. Our first version did not count held requests, and so let three streams of a sudden wake-up pass: 35 and 58 ms of queue in the unit model.

**2. A distant server's window could not grow.** Linux announces a window only with the ACK of an arrival. A turn waited for two segments, and opened at most 5 ms of the line, which is also two.
Whenever two flights met in one turn, one was lost for good. Downloads from 200 ms away ended at one turn per round trip, 0.15 Mbit/s, beside near ones with 0.9. A turn may now open three segments.

**3. Flights met in the downlink.** Turns were evenly spaced when they started, not when their flights arrived. Each lease now reserves the line at its time of arrival (`arrival_schedule.rs`), and a turn waits for a free time.
Distant servers reserve first, and near ones fill the gaps. The bucket still sets the mean rate and the order. This replaces the tenth of the downlink that turns left unused for chat's bursts.

**4. The line's test was discarded.** Relays that start together get only lower bounds, although seven of the eight that we checked were within 2% of the line. The controllers then found the rates again from delay, which on this line errs by 15%.
Uplinks were paced at up to 6.0 Mbit/s, so that bursts waited in the FIFO, or at 4.4 for 10 s. From 4 to 16 Mbit/s, a lower bound is now both controllers' estimate until senders exceed it.

**5. The uplink's rate rose without being used.** An exit that its downlink holds at 92% waits for its pacer most of the time, but builds no standing queue. Its rate crept to 110% of the line.
Above a settled estimate, the rate now rises only while traffic fills it, and otherwise returns.

## What each change gains

160 relays, with a loaded phase of 28 s and the trace, one run for each row. These are a prototype's figures, before the slower [heartbeats](heartbeats.md). The p99 of 14,400 traced exchanges varies less than the report's, which has 75 flows.

| Changes | Added p99; first 15 s | p99 of all traced exchanges | Downloads, Mbit/s | Uplink estimates of exits, p10 to p90 |
|---|--:|--:|--:|--:|
| 1 | 43; 44 | 47 | 52.8 | 93 to 106% |
| 1 to 3, and 4 for the downlink; flights scheduled at 95% of the limit | 45; 52 | 52 | 60.0 | 95 to 108% |
| The same without the trace | 53; 72 | | 60.1 | |
| 1 to 5 | 44; 50 | 46 | 64.0 | 94 to 99% |
| **Flights scheduled at 105%, less the links' input** | 39; 51 | 42 | 64.8 | 93 to 100% |
| At 98% | 41; 56 | 45 | 58.5 | 94 to 100% |
| At 105%, and three segments only for turns that have hardly waited | 29; 33 | 42 | 56.7 | 92 to 100% |

One exit of 5 Mbit/s in virtual time on Linux 6.12, with two to four seeds:

| Changes | p99 of the answer's wait in the downlink, ms | Use of the uplink, % | Downloads, Mbit/s |
|---|--:|--:|--:|
| None | 21 to 26 | 82 to 85 | 2.6 to 2.7 |
| 1 | 18 to 19 | 82 to 86 | 2.7 to 2.9 |
| 1, and 2 with four segments | 23 to 27 | 86 to 90 | 2.8 to 3.0 |
| 1, 2 and 4 for the downlink, without the unused tenth | 23 to 31 | 94 to 95 | 3.1 to 3.2 |
| And the schedule at 95% | 15 to 19 | 87 to 93 | 2.9 to 3.1 |
| At 82% | 12 to 16 | 86 to 88 | 2.7 to 2.9 |

Changes 4 and 5 were not measured apart for the uplink. The controller's new unit test fails without 4 but passes without 5, so that rule has no test or figure of its own.

## Results

160 relays with the default load, without the trace, one run for each row. Times are in ms.

| Build | Seed | Added p99; first 15 s | Excess p99 of all exchanges | Refusal p99 (count) | Downloads; uploads, Mbit/s | Median exit's uplink |
|---|--:|--:|--:|--:|--:|--:|
| Before (three runs) | | 81 to 164; 82 to 100 | 92 to 129 | None | 48 to 50 | |
| All five changes | 4701 | 41; 58 | 46 | 24 (14) | 63.8; 10.1 | 80% |
| | 4702 | 43; 58 | 46 | 33 (14) | 65.8; 8.2 | 84% |
| **And the prediction from 2 s alone** | 47901 | 37; 44 | 41 | 3 (6) | 60.0; 10.8 | 80% |
| | 47902 | 43; 47 | 48 | 7 (4) | 62.8; 7.2 | 80% |
| | 47903 | 34; 37 | 43 | 30 (13) | 62.3; 7.2 | 82% |
| Target | | 35; 50 | | 10 | 68 | |

The last three runs also have other changes of the same day, so we cannot attribute their lower goodput. The builds were not run alternately.
`regional-exit` added 70 to 91 ms at 2.5 to 2.7 Mbit/s before (four runs). It now adds 18 to 34 ms at 2.65 to 3.04 (five seeds on each of three kernels), and misses its own 2.8 Mbit/s in four of five runs on the newest kernel.
With only distant servers, its downloads had 1.7 to 2.0 Mbit/s, and now 2.6 to 2.8 (four runs each).

With the generator's new options and a loaded phase of 40 s, before the last change, one run each:

| | 20% cut off | 5% cut off, 5% overloaded, four services |
|---|--:|--:|
| Stall p50; p99 with an intact standby | 312; 895 | 298; 1,369 |
| The same for all streams that keep their far end and a guard (target: 1,500) | 439; **3,519** | 326; **1,639** |
| Added p99 across saturated relays | 50 | **85** |
| Longest gap that no fault explains | 943 | **1,321** |
| Refusal p50; p99 (count) | 2.5; **96** (243) | 11; **79** (2,547) |
| Downloads, Mbit/s | 55.6 | 52.9 |

P1 and P2 held in both. In the second, the four slowest exchanges and the four longest gaps all crossed an overloaded relay. Neither run was traced.

[Correlated failures](correlated-failures.md) continues with those stalls.

## The maximum flow, and where the rest goes

We computed max-min fair rates over the paths that the transfers of a run had. Chat and liveness take 1.0 Mbit/s of an exit with 55 chats, and a bit of payload takes 1.16 bits of its uplink.
The figures are from one run, in which packets were 6 ms late at p99, beyond the valid 4.

| | Mbit/s |
|---|--:|
| The exits' lines | 142 |
| The most payload that they leave for transfers | 101 |
| The same with the limits of guards and middles | 99 |
| Of that, for downloads: **the maximum flow** | 90 |
| Its mean over the 45 s, in whose first 10 the downloads start | 80 |
| Measured from 10 s on | 65 |
| Measured over the 45 s | 60 |

So the target of 68 is 85% of the maximum, and runs reach 75 to 82%. Paths cost almost nothing. The loss is at the exits, and depends on their number of downloads:

| Downloads at an exit | Exits | Use of its uplink, % | Chat's p98 over its flow's minimum, ms |
|---|--:|--:|--:|
| 1 to 3 | 11 | 58 to 79 | 47 to 62 |
| 4 | 4 | 70 to 77 | 50 to 56 |
| 5 or more | 9 | 81 to 90 | 49 to 68 |

One download used 66 to 72% of `regional-exit`'s uplink, from a near server as from a distant one. A turn opens at most three segments, and only an arrival announces it.
Two flights that arrive during one turn's wait thus become one, and few downloads cannot make up for that.

Two runs with valid timing added 41 and 47 ms, and 60 and 67 ms in the first 15 s. They carried 66.0 and 63.9 Mbit/s, and their refusals took 12 ms (14 refusals) and 0.3 ms (one).
In the second, the maximum flow was 86 Mbit/s, and the downloads had 69 from 10 s on. Exchanges within 0.7 s of a download's start at their exit had a p99 of 67 ms, and the others of the first 15 s had 38.

### Options

`regional-exit` in real time, with temporary switches. The delays are of all exchanges from 5 s on, over their flow's minimum. Packets were 2 to 4 ms late at p99, and 5 to 8 ms with five downloads.

| Variant | Downloads | Runs | Mbit/s | Delay p50; p90; p99, ms |
|---|--:|--:|--:|--:|
| **Unchanged** | 2 | 3 | 2.73 | 10; 19; 30 |
| Turns of up to four segments | 2 | 3 | 3.07 | 15; 25; 39 |
| Of up to six | 2 | 3 | 3.04 | 16; 29; 50 |
| Five, only for a turn that has waited under 3 ms | 2 | 3 | 2.75 | 11; 21; 35 |
| A turn ignores waits under 5 ms in the schedule | 2 | 3 | 2.84 | 12; 22; 35 |
| **Unchanged** | 5 | 3 | 3.04 | 15; 28; 45 |
| Turns of up to four segments | 5 | 3 | 3.10 | 18; 35; 57 |
| **Unchanged** | 4 | 8 | 2.84 | 10; 23; 48 |
| The uplink paced at a fixed 98% of the line | 4 | 8 | 2.88 | 11; 24; 50 |
| The downlink's limit fixed at 100%, and flights scheduled at 95% | 4 | 8 | 2.87 | 11; 23; 37 |
| The same at 120% | 4 | 8 | 3.02 | 13; 27; 51 |
| The same at 90% | 4 | 8 | 2.75 | 10; 21; 39 |
| A turn waits for a gap that fits most of its flight | 4 | 8 | 2.72 | 9; 19; 35 |
| Chat's answers reserve twice their time | 4 | 8 | 2.59 | 9; 21; 38 |

The p99 of a row varies by about 10 ms with the host. By the p90, **the variants lie near one curve**, on which 5% of goodput costs about 3 ms. We kept none.

We had expected the estimators to cost most. But telling the exit either rate gained under 3%, and so did a threefold threshold for the downlink's queue.
Four segments only at exits with few downloads would gain about 4 Mbit/s, by calculation, and raise their delay to that of the others. But four take 23 ms of a 2 Mbit/s line, so the rule could apply only from about 5 to 9 Mbit/s, and the delay already misses its target.

**The slowest exchanges of the first 15 s meet a download's start.** In the run above, 11 of the slowest 14 began within 0.6 s of a download's first byte at their exit, and all 6 to 10 s into the load, when the exits are nearly full.
Such exchanges had a p99 of 90 ms, and the others of that period 63.

## What stands in the way

[Window announcements](window-announcements.md) has a newer trace, and a change that leaves that curve.

- **Delay and goodput now trade against each other at the exit's downlink.** Scheduling flights at 82% of the limit in place of 95% took about 3 ms from each of its two crossings, and 5% from the downloads.
  Chat's answers take a tenth of that line, arrive unpaced, and come too late for a distant server's turn to yield. A turn of three segments is itself 7 ms.
- **Linux announces a window only with the ACK of an arrival**, so an exit cannot pace a server in steps smaller than the flights that reach it.
- **Each download starts with ten segments**, which queue for up to 24 ms. No window may be smaller without cutting replies.
- **A refusal crosses the same queues.** One crossing of an exit's downlink has a p99 of 14 ms, which is already above the target.

## Wrong guesses

- We suspected admission, weights and the number of workers. We did not vary them, since the trace placed the delay at the exits' windows.
- Our first trace wrote to a disk from the delay line, and made packets 45 ms late. Downloads then got 32 Mbit/s, and links were limited to 0.2 to 0.5 Mbit/s by their receivers, even by clients without a shaper.
  We blamed the limits of single links, but with valid timing none was in effect, and removing them changed nothing (59.0 against 60.0 Mbit/s). It does suggest that **stalls of 45 ms on every path cost a third of the goodput**.
- The unit model of an exit shows neither cause 2 nor 3, because its kernel is Linux 6.1, whose ACKs extend a window without a turn. `regional-exit` tests them.
