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

A sample counts if, in the second of its start and the two beside it, no packet between neighbours on its path was late, and no machine on it waited for its host for over 10%.
The period is fixed, because one that grew with the sample would discard the slowest samples most often. What earlier lateness has left behind, such as a lowered estimate, still counts, as it should.
