# Large runs on hosts that are late

## The question for many machines

Every earlier run of 6,500 relays, and most of 640, had hosts that withheld a fifth of the CPU time ([network time](network-time.md)). They left three questions that one machine cannot answer,
because there every link carries many circuits, and no machine fails alone.

1. Do P3 to P5 hold on those paths whose machines are on time, while others are late, killed, paused and cut off?
2. What do the sockets of the worst streams wait for?
3. Do the changes after 0.4.0 to failover, liveness and admission hold when nearly every link carries one circuit, and at full size?

640 relays on 26 machines are the smallest network in which most links carry one circuit. We ask it before and after the changes, and then 6,500 relays once.

## Which paths were punctual

| Option | Outcome |
|---|---|
| The machines whose packets are under 10 ms late at p99 | Not built. Lateness is measured at the receiver, so a few late senders make every machine late. In the last full run the median machine had 65 ms |
| The machines with little steal time over the whole run | Not built. Steal comes in bursts, and says nothing about the network between two machines |
| **Each sample by itself** | Chosen. A machine notes the seconds in which a packet from each other machine was over 10 ms late |

A sample counts if, in the second of its start and the two beside it, no packet between neighbours on its path was late.
The period is fixed, because one that grew with the sample would discard the slowest samples most often. What earlier lateness has left behind, such as a lowered estimate, still counts, as it should.

We first also required that no machine on the path had over 10% of steal time in those seconds, since a withheld CPU delays a daemon without making a packet late. On the run below that left 234 of 5,597 exchanges
with a p99 of 15 ms, and 54 refusals with 6.8 ms. Without it, 1,352 remain with 24 ms, and 319 refusals with 20 ms. We dropped the rule: it flatters, and hosts with a fifth of steal time would leave no sample.

## 640 relays, before the changes

`generate --relays 640 --clients 6000 --rate-divisor 20 --bulk-clients 2 --external-failures` with a chat exchange every 5 to 15 s, on 26 virtual machines of 8 cores, with the daemon of `b72fde2c` and seed 9101. One run.
One machine was paused for 10 s at 46 s, one cut off for 10 s at 64 s, and one killed at 85 s. The hosts withheld 14% of the CPU time, and 44% of the worst machine's. Packets were 9.2 ms late at p99, and 121 ms on that machine.

| | All paths | Punctual paths |
|---|--:|--:|
| An exchange under load, over its flow's idle median: p50; p99; last | 3.0; 70; 544 ms, of 5,597 | 0; 24; 92 ms, of 1,352 |
| Longest gap of a download | 755 ms | 691 ms |
| Refusal p50; p99 | 1.3; **97 ms**, of 521 | 1.2; **20 ms**, of 319 |
| Stall of a stream that keeps its far end and a guard: p50; p90; p99 | 257; 685; 1,654 ms | |
| Slowest teardown; false ones | 3.3 s; 0 | |

The two latest machines lay on 17% of the exchanges, and on 84% of the slowest 1%. Only six measured flows crossed a saturated relay, so later runs need more transfers.
102 of the 640 relays, which all started together, got no answer to their line test in time, and began at the conservative rate.

## 640 relays, after them

The same with the daemon of `dbe194fc`, seed 9102 and twice the transfers (`--bulk-clients 4`). One run, on other machines, so the two tables do not say what a change gained.
The hosts withheld 22% of the CPU time, and 58% of the worst machine's. Packets were 15 ms late at p99, so the run as a whole is invalid, like the two of 0.4.0 on such hosts. Those had 95 false teardowns and a gap of 15.8 s.

| | All paths | Punctual paths | Bound |
|---|--:|--:|--:|
| An exchange under load, over its flow's idle median: p50; p99; last | 9.1; 122; 667 ms, of 5,078 | 5.9; 31; 64 ms, of 590 | |
| Its added p99 | 74 ms | 26 ms | 50 |
| The same across saturated relays | 59 ms, of 419 | 24 ms, of 42 | 50 |
| Longest gap of a download | 1,116 ms | 616 ms | 1,000 |
| Refusal p50; p99 | 2.0; 40 ms, of 904 | 1.4; 9.6 ms, of 305 | 10 |
| Stall of a stream that keeps its far end and a guard: p50; p90; p99; last | 265; 657; 1,280; 1,503 ms | | 1,500 at p99 |
| Slowest teardown; false ones | 3.3 s; 0 | | 5; 0 |

**P3 to P5 hold on the punctual paths.** P1 held for 5.9 million cells, and all 5,641 resumes were exact. The eight slowest exchanges and both gaps over 1 s lie between 41.6 and 42.8 s, and all cross the machine with the latest packets.
Not examined: one chat had no data for the 50 s from its client's cut to the end of the run, during which a further machine was killed, and the report lacks the first byte of at least one upload.

## Full size

6,500 relays and 60,000 clients on 256 virtual machines of 8 cores, with the daemon of `0dd08609`, seed 9103 and `--bulk-clients 3`. One run, of 280 core-hours.
Thirteen machines were paused for 9 s at 46 s, thirteen cut off for 11 s at 63 s, and thirteen killed at 84 s. Packets were 33 ms late at p99, and 572 ms on the worst machine, so the run as a whole is invalid.
The hosts withheld 12% of the CPU time, against 20% in [the last such run](network-time.md#full-size-on-contended-hosts), which had a third of the transfers. So the two do not say what the changes gained.

| Phase | Half | 90% | Last, or p99 | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| A relay is listed | 70 s | 79 s | 87 s | About 25 s | A line test, and half an update interval; estimated |
| A machine's daemons know every relay | 103 s | 111 s | 120 s | About 60 s | And one whole update interval |
| A download's first byte | 0.32 s | 0.54 s | p99 0.98 s, last 4.4 s | 0.27, 0.49, 0.65 s | The probes' idle round trip |
| An exchange under load, over its flow's idle median (47,929) | 7.6 ms | 28 ms | p99 121 ms, last 2.0 s | 14 ms at p99 | Four queues of one cell at 5 Mbit/s |
| The same on punctual paths (12,752) | 5.3 ms | 16 ms | p99 36 ms, last 178 ms | The same | |
| And across saturated relays (1,822) | 9.0 ms | 21 ms | p99 43 ms, last 123 ms | The same | |
| A stream that keeps its far end and a guard stalls (6,310) | 0.27 s | 0.75 s | p99 1.7 s; the last never finished | 0.27, 0.49, 0.65 s | One more round trip |
| Teardown | | | Last 4.4 s | 3 s | The link timeout |

| Share of the machines' CPU time | User | Kernel, mostly packets | Disk | Waiting for the host | Idle |
|---|--:|--:|--:|--:|--:|
| Start, fastest 90% of the machines | 7% | 12% | 0 | 8% | 73% |
| Start, the others | 7% | 12% | 0 | 12% | 69% |
| Load | 18% | 32% | 0 | 12% | 38% |

P1 held for 61 million cells, and all 70,394 resumes were exact. The checker found no stream that could have resumed and did not. Downloads carried 1,838 Mbit/s. The relays took 347 cores for 10.1 Gbit/s.

| On punctual paths | Result | Bound |
|---|--:|--:|
| P3: added p99; across saturated relays | 28; 35 ms | 50 |
| P4: longest gap of a transfer | 896 ms | 1,000 |
| P5: refusal p50; p99, of 1,131 | **51; 1,666 ms** | 10 |

**The report's slowest teardown of 52 s is our mistake.** We cut the thirteen machines off together, so they still reached each other. Two circuits lay wholly among them, rightly survived, and count as never torn down.
Without those two the slowest took 4.4 s. Cut each machine off by itself.

**Why the last were last.** Three machines, whose hosts withheld 28 to 63% of their time, had 7,425 of the 7,723 refusals over 50 ms. One of them was an end of 1,203 of the 1,504 links with a false teardown, and one exit on it of 789.
That exit's writes waited for up to 6 s, and it had refused 471 circuits for the lag of its event loop by 60 s. The four longest gaps, of 2.6 to 4.4 s, include three through one exit on another of the three.
The tenth of the machines with the latest packets lay on 21% of the exchanges, and on 70% of the slowest 1%.

**A punctual packet does not mean a punctual daemon.** The tunnel's threads have real-time priority, and the daemons run under `nice`. So a daemon can lack CPU time while its packets are on time, which probably explains the punctual refusals.
We did not show that. Without the eight machines that had the most late refusals, 831 refusals remain, with a p50 of 1.8 ms and a p99 of 212.

**The sockets.** Every 2 s, a script of low priority was to note each socket with a TCP backoff, or with unsent bytes for over a second. During the 4.4 s gap, the only one at that exit or its peers was a server's socket that faced a closed window.
But the script probably starved on the same machines, since it left no record there for up to 11 s, so this shows little. No gap came near the 9 and 16 s that had followed a machine's pause.

**Seen, and traced later** ([line tests](bugs/n-cold-start-line-tests.md), [publications](bugs/n-cold-start-publications.md), [refusals](bugs/n-cold-start-role-refusals.md)).

- In the cold start, all 6,500 relays got no answer to their first line test within 10 s, and 49,163 publications timed out. Nine authorities take that crowd only in turn.
- 5,807 relays had refused circuits for their role before the load. Probably others had their listing before they had any list themselves.

## What stands in the way

- **An exit that is short of CPU time keeps its streams.** It refuses new circuits, but its old ones have no other exit, and its links time out. The same showed on one machine in [late hosts](late-hosts.md).
- **The cost is per link.** The relays moved 0.03 Gbit per CPU-second, against 1 at a busy relay. [Heartbeats](heartbeats.md) are most of an idle network's writes, and we found no further cut within P2.
- **A refusal waits for the daemon's loop**, so P5 cannot hold on a host that withholds its CPU for longer than 10 ms.
