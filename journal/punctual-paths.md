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
