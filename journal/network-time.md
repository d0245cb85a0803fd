# Where the time goes on a whole network

## The question for many machines

One machine carries 160 relays, where many circuits share a link and no machine can fail. It leaves two questions.
Do the promises hold when nearly every link carries one circuit, and whole machines are killed, paused and cut off?
And at 6,500 relays, which phase is farthest from its limit? We ask 640 relays first, on 20 machines.

## 640 relays

`generate --relays 640 --clients 6000 --rate-divisor 20 --machine-failures 5` on 20 virtual machines of 8 cores, with the daemon of `3a9a0cc3`. One run each.
*Light* has `--bulk-clients 1` and a chat exchange every 5 to 15 s; the other has `--bulk-clients 3`. One machine's daemons are killed, one's are paused, and one is cut off.
**The timing of both runs is invalid**: the machines' hosts withheld 22 to 23% of their CPU time, and up to 60% of one's, so packets were 36 and 48 ms late at p99.

| Phase, light run | Half | 90% | Last, or p99 | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| A relay is listed | 22.8 s | 23.5 s | 32.6 s | About 5 s | A test of the line, a reachability test and two directory epochs; estimated |
| A machine's daemons know every relay | 29.1 s | 33.6 s | 34.8 s | About 8 s | And one update interval of 3.2 s |
| A download's first byte | 0.34 s | 0.64 s | 3.5 s | 0.31, 0.53, 0.68 s | The probes' idle round trip |
| An exchange under load, over its flow's idle median | 3.5 ms | 41 ms | p99 213 ms | 14 ms | Four queues of one cell at 5 Mbit/s |
| The same on the idle network | 0 | 21 ms | p99 100 ms | 0 | |
| A stream with an intact standby stalls at a fault | 0.27 s | 0.73 s | p99 5.3 s | 0.3 s | One more round trip |
| Teardown after a pause or cut | 2.7 s | 2.9 s | 3.3 s | 3 s | The link timeout |

| Share of the machines' CPU time | User | Kernel | Disk | Waiting for the host | Idle |
|---|--:|--:|--:|--:|--:|
| Start, fastest 90% of the machines | 8% | 15% | 0.1% | 20% | 57% |
| Start, the others | 8% | 12% | 0.1% | 38% | 41% |
| Load, light | 12% | 24% | 0.1% | 22% | 41% |
| Load, with three times the bulk | 15% | 27% | 0.1% | 23% | 34% |

**The last were last because of their machines.** The two machines with the latest packets lay on 5% of the light run's exchanges, and on 74% of the slowest 1%. No saturated relay lay on any of those.
The four slowest, of 4 to 11 s, all crossed one exit on the machine with 60% steal time while the streams opened. Packets that are 130 ms late should not cost that much, so the daemon amplified them.

**The machines mostly carried heartbeats.** The light run moved 505,000 packets a second between machines. By calculation, its 71 Mbit/s of bulk and 570 exchanges a second need about 50,000.
The relays took 27 cores for 645 Mbit/s on their uplinks, which is 0.024 Gbit per CPU-second, against over 3 at one busy relay. Before the load, a machine's 47 daemons already woke 10,000 times a second and took 0.7 to 1 core.
So on a whole network the cost is per link and not per byte, and [fewer heartbeats](heartbeats.md) matter more than a faster data path.

P1 and P2 held in both runs: 9.3 million cells and 26,148 resumes were right, and the slowest teardown took 4.8 s. The heavier run tore down 472 live circuits, and the light one none.
