# The busy relay's distance to its floor

**Problem.** After [the repair of its turns](busy-relay-turns.md), a busy middle kept its promises, but used 88 to 92% of its line and as much CPU time per byte as 0.3.0.
The targets are 92% of the line, 75% of that CPU time, and 9 Gbit/s on 8 cores.

**Outcome.** The line and 10 Gbit/s are reached. **The CPU target is missed**: the guard needs 92% of 0.3.0's time per byte, and the middle 102%. Unless stated, figures are from a 32-core AMD EPYC guest on which four runs shared the machine.

## Roofline

At 875 Mbit/s, the protocol needs about 15,000 writes a second: 5,000 turns, 4,800 for chat and setup, and 5,500 for heartbeats and credit. A prototype forwarder that only
reads, encrypts three times and writes each of those messages took 0.35 core on 3,000 connections, and 0.08 on one connection without a cipher. Handshakes add 0.04.

Counters and timers in the relay gave, per second:

| Work | Count | Kernel, ms | User, ms |
|---|--:|--:|--:|
| Writes: 6,000 of control frames alone, 5,600 low-rate, 1,500 of the floor, 3,400 turns | 16,500 | 215 | 190 |
| Reads | 20,000 | 87 | 155 |
| Reports to the downlink's controller | 100 | | 80, then 35 |
| Maintenance sweep | 50 | | 25 |
| Timed writes, with their `TCP_INFO` | 1,000 | | 20 |
| Events, commands and effects | | | 55 |
| `epoll`, sleeping, and the control and handshake threads (the remainder) | | | 110 |

So the number of writes is within 10% of the protocol's need. Together with the run at 10 Gbit/s, the user time fits 4.2 µs per write, 3.3 µs per read and 2 ns per byte, of which the ciphers are about half.
Reads, writes, ciphers and handshakes that no tuning of the engine removes are 0.44 core. For 75% of 0.3.0's 0.88, the rest would have to fall by half. In a profile,
no function of that rest has 1%, and the hot instructions are first loads of a link, channel, key or cell.

## What each change gains by itself

Two runs of `busy-middle:symmetric` and one of `busy-guard:symmetric`. Each row adds to the one above.

| Change | Reports, ms/s | ns per byte | Line, % | Added p99, ms | Kept |
|---|---|---|---|---|---|
| None | 87, 77, 62 | 8.9, 9.0, 7.7 | 91, 88, 91 | 5, 6, 5 | |
| From 128 sampled links, report each sample once, not for 40 ms: 19,000 visits a second instead of 80,000 | 38, 33, 26 | 8.2, 8.5, 7.5 | 94, 90, 95 | 8, 3, 5 | yes |
| Divide the downlink every 150 ms, not 50 | 32, 25, 22 | 8.0, 8.4, 7.1 | 92, 91, 95 | 8, 9, 13 | no |
| A pacer bucket of 5 ms, not 2.5 | 38, 33, 21 | 8.2, 8.1, 7.3 | 95, 95, 97 | 12, 11, 15 | no |

The last row showed where the line was lost: a tick of 2 ms and the reads after it outlast the bucket. A shorter tick recovers those tokens without a longer burst. We had expected it to cost CPU time,
but a round ends after 256 KiB anyway, so the worker already ran 900 iterations a second. Four runs of the middle and two of the guard:

| Longest tick | Line, % | Added p99, ms | Excess p99, ms | ns per byte |
|---|---|---|---|---|
| 2 ms | 91, 93, 88, 94, failed, 93 | 9, 6, 4, 7, 5 | 18, 17, 17, 21, 17 | 8.6, 8.2, 9.4, 7.7, 7.8 |
| **1.4 ms** | 93, 94, 93, 96, 94, 93 | 14, 4, 4, 3, 8, 6 | 24, 18, 18, 18, 17, 16 | 8.7, 8.3, 8.8, 7.5, 7.8, 8.2 |
| 1 ms | 94, 96, 93, 96, 95, 92 | 7, 6, 6, 11, 8, 4 | 18, 19, 21, 25, 17, 15 | 8.4, 8.3, 9.0, 7.8, 7.7, 8.4 |
| 1.4 ms, with turns topped up to one quantum | 94, 95, 91, 95, 94, 95 | 19, 5, 4, 6, 7, 6 | 31, 20, 18, 20, 18, 18 | 8.3, 8.0, 9.1, 7.8, 7.8, 8.1 |

In the failed run of the guard, streams failed and some downloads never moved. Its log was not kept, and the cause is unknown.

A second worker on this line gave 98% of it, but added 15 ms (one run).

## Considered, and not built

| Idea | Why not |
|---|---|
| Prefetching the next write's link, flow and cell during the present system call | Only the 3,400 turns find cold state. By calculation that is 1% |
| Larger offload segments. TCP sizes them for 1 ms of a socket's own rate, so a turn crosses the stack five or six times | Only the host's `tcp_min_tso_segs` changes that |
| Fewer heartbeats, which are a third of the reads and writes | P2 needs them on every link that carries a stream |
| Fat link-time optimization | [5 to 7%](flat-out-cpu.md), for twice the build time |
| Leasing the pacer's tokens to workers, to avoid its mutex | A prototype's profile at 10 Gbit/s had under 0.5% there. We did not profile that rate again |

## 10 Gbit/s

`busy-10-gbit` has 250,000 circuits, 3,000 links of 20 ms, and six workers on 8 cores. `bandwidth_rate` stands in for the line; we did not try a shaper at that rate.
It has 4,000 downloads and 3,300 exchanges a second, fewer than ten times the busy relay's, because the load generator needs 3 cores per Gbit/s for that mix.

The first run carried 1.8 Gbit/s, with gaps of 15 s, and was no result: the four threads of the delay line dropped 84,501 packets, and 45 s had not sufficed to build the circuits.
With twelve threads and 65 s, a build with single samples and the slower division carried 9.29 Gbit/s on 4.25 cores, with an excess p99 of 13 ms and gaps under 0.5 s. It passed every check.
`70a70cb` gave 9.30 Gbit/s on 4.26 cores, 13 ms and 0.54 s, but its delay line dropped 467 packets, so that run only supports the first.

## Against 0.3.0

`e4d9536` and `70a70cb` ran at the same time on separate cores, each with its own test network, with seeds 4201 to 4203. No run in this table missed an `emulation` target.

| | Added p99, ms | Excess p99, ms | Line, % | Longest gap, ms | Writes, 1,000/s | ns per byte |
|---|---|---|---|---|---|---|
| Middle, 0.3.0 | 38, 1, 29 | | 92, 95, 92 | 1,300, 1,019, 979 | 21 | 7.9, 7.2, 7.9 |
| Middle | 28, 5, 11 | 39, 21, 19 | 95, 95, 96 | 552, 595, 557 | 17 | 8.1, 7.8, 8.1 |
| Guard, 0.3.0 | 2, 6, 15 | | 95, 94, 93 | 1,322, 1,052, 1,231 | 21 to 26 | 8.5, 7.6, 8.1 |
| Guard | 4, 5, 5 | 18, 20, 19 | 96, 97, 97 | 567, 558, 609 | 16 to 17 | 7.6, 6.8, 7.5 |
| All roles, the worst of them | 8, 14, 11 | 19, 20, 20 | 87, 90, 90 | 578, 716, 657 | 16 to 17 | 9.4, 9.4, 9.3 |

- The gaps of 0.3.0 are partly those of its emulated peers, which had no progress floor.
- **A fifth fewer writes and 5% less ingress work left the middle's CPU time where it was.** Other changes of the same period may have added as much, or the longer queues
  (190 to 200 MiB against 150 to 165) may miss the cache more often. We did not isolate it. The floor forwarder took 0.49, 0.42 and 0.44 core, and the middle 0.87 to 0.90.
- The middle's run with 28 ms had a p99 of 10 ms in its downlink's FIFO, against 5 to 8 in the others. We did not trace it. Four earlier runs with the same tick added 3 to 14 ms.
- With all roles, the worker is nearly saturated. The Jain index of the exit's downloads was 0.59, 0.95 and 0.76, and that of the other roles 0.99.
- In `cpu-bound`, the middle moved 3.24, 3.50 and 3.22 Gbit per CPU-second, against 3.59, 3.52 and 3.24. Its Jain index rose from 0.70-0.75 to 0.99-1.00.
