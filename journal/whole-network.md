# The promises on a whole network

One run for each row, with `finchway testnet generate` and no machine failure. "Excess" is the loaded
latency over each flow's own idle median, for flows that cross a saturated relay.
[many-machines.md](many-machines.md) describes the harness.

| Machines × cores | Relays, clients | Build | Last client ready | CPU, median machine | Tunnel lateness p99 | Excess p50 / p99 | Longest write wait |
|---|---|---|---|---|---|---|---|
| 1 × 8 | 500, 1,000 | first | 19 s | 90% | | starved | 1.5 s |
| 10 × 4, free bulk paths | 360, 3,300 | first | 11 s | 79% | 124 ms | starved | 2.6 s |
| 10 × 4, free bulk paths | 200, 1,850 | first | 8 s | 73% | 38 ms | 29 / 142 ms | under 0.5 s |
| 50 × 8 | 1,900, 17,500 | first | 20 s | 44% | 11 ms | 17 / 100 ms | 1.6 s |
| 50 × 8 | 1,900, 17,500 | `f6a269d` | 17 s | 45% | 11 ms | 17 / 78 ms | 1.4 s |
| 50 × 8, kist | 1,900, 17,500 | first | 25 s | 42% | 13 ms | 662 / 10,734 ms | 24.9 s |
| 174 × 8 | 6,500, 60,000 | `f68bf9f` | 55 s | 42% | 15 ms | 12 / 89 ms | 3.1 s |
| 174 × 8, kist | 6,500, 60,000 | `f68bf9f` | 57 s | 42% | 14 ms | 502 / 8,377 ms | 17.9 s |
| 6 × 8 | 224, 2,070 | `6417650` | 10 s | 36% | 7.7 ms | 14 / 76 ms | 0.50 s |
| 6 × 8 | 224, 2,070 | delay at the receiver | 8 s | 35% | 1.9 ms | 10 / 48 ms | 0.52 s |
| 50 × 8 | 1,900, 17,500 | and a draft of the pulse estimator | 18 s | 36% | 3.7 ms | 6 / 47 ms | 0.56 s |
| 50 × 8, a process for each client | 1,900, 17,500 | the same | 71 s | 45% | 6.9 ms | 7 / 203 ms | 1.9 s |
| 180 × 8, a process for each client | 6,500, 60,000 | `ebb2dc1` | 110 s | 47% | 6.7 ms | 7 / 49 ms | 2.1 s |
| 10 × 8 | 360, 3,330 | `fdaf099` | 8 s | 29% | 1.6 ms | 7 / 43 ms | under 0.5 s |
| 180 × 8 | 6,500, 60,000 | `fdaf099` | 46 s | 42% | 7.3 ms | 7 / 65 ms | 3.8 s |
| 188 × 8, kist | 6,500, 60,000 | `fdaf099` | 44 s | 42% | 7.2 ms | 523 / 6,422 ms | 21.7 s |

The 500 relays of one machine took 4 GiB and delivered every byte, but its delay line was 284 ms late.
The 203 ms came from one guard that served [the directory](directory-format.md) to all bulk clients.

With 5% of the machines killed, 5% paused and 5% cut off, at full size:

| Build | Failures | Resumes | Slowest teardown | Added p99 | Longest unexplained bulk gap |
|---|---|---|---|---|---|
| `f68bf9f` | injected | 28,236, and at least one refused for good | 4.46 s | 133 ms | 58 s |
| `ebb2dc1`, one machine with 58% steal time | real | 25,796 | 4.54 s | 78 ms | 4.6 s |
| `fdaf099` | real | 26,632 | 4.47 s | 60 ms | 2.0 s |

## Where the added delay was (P3)

We first took the tail for the machines' jitter, because it did not grow with the number of saturated
relays. To check, a temporary patch logged the time of every cell at both ends of every link. For
interactive cells under load, p50 / p90 / p99 in ms:

| | In a saturated relay's queue | After the write of an idle relay | After the write of a saturated middle | The same as bulk starts, p99 |
|---|---|---|---|---|
| 6 machines, `6417650` | 0 / 0.1 / 0.5 | 0.6 / 3.9 / 10.0 | 3.9 / 11.6 / 22.5 | 89 |
| Delay at the receiver | 0 / 0.1 / 0.2 | 0.4 / 1.3 / 3.2 | 2.6 / 9.1 / 15.3 | 60 |
| And the pulse estimator, 50 machines | 0 / 0.1 / 0.2 | 0.4 / 1.4 / 4.9 | 1.6 / 6.5 / 15.8 | 33 |

The priority queue was never the cause. The jitter was part of it, and the uplink's FIFO the rest: an
exchange crosses each relay's uplink twice. The old estimator also started at 10 Mbit/s and overflowed
5 Mbit/s FIFOs when the bulk flows began; at exits the p99 of that phase fell from 144–253 to 46 ms.
[uplink-estimator.md](uplink-estimator.md) has the redesign.

At full size the tail now belongs to the worst machines. All eight relays with the most slow exchanges
ran on the two machines with the latest packets, and flows across no saturated relay have the same p99
as the others. Leaving out the machines with the most steal time in one run did not help the next,
because it moves: another machine then had 52%.

## Gaps that were errors of the checker (P4)

| Symptom | Cause |
|---|---|
| Gaps of seconds, several seconds after the cut of an exit had healed | The server's TCP backs off for as long as the cut lasted. The checker allowed 4 s, which is right only for links, since they die by then |
| A gap of 4.6 s on a flow without a path | Two flows of one client process had the same source port, toward different proxies, so one lost its faults (`caa2154`) |
| A teardown after 32 s | The circuit was built after a real cut had healed there, but 1.1 s before the last machine noticed. The table above has the figure under the corrected rule |

The first two probably explain the earlier gaps of 10 to 58 s, whose records we did not examine again.

## What still misses

**Fast relays in the opening burst (P4, P5).** 55,000 streams open within a second. Five to eight relays
of 18 to 96 Mbit/s, most with 600 to 1,700 links, then kept circuits waiting for 1.1 to 7.9 s. None had
ever been saturated, and their estimates were still below 4.6 Mbit/s at the end of the run. The
machines are at 80% CPU in that second, so late packets probably pass for a queue and stop the growth.

`5729218` let waiting flows overdraw such an estimate, and was reverted (see below). On 4 shared cores,
with 1,500 clients on one fast guard, five runs had waits of 1.1 to 4.3 s before it and of 1.2 to 3.9 s
after it. The CPUs were saturated during the burst, so this neither confirms nor refutes the fix.

**Refusal p99 of 22 to 26 ms (P5).** The median is 1.4 to 2.3 ms. A refusal is timed at the neighbour,
behind up to two saturated FIFOs with a p99 of 16 ms each. In the run with failures the slowest come in
the seconds of the mass resumes.

**Two bulk gaps of 1.2 and 2.0 s** began within a second of the partition, on flows that it did not
touch. The intact machines lost up to 36 packets each in that run, so a lost window update between exit
and server is the likely cause. A gap of 2.9 s on 50 machines remains unexplained.

**One link closed without a fault** under a circuit request. It had never carried a circuit, so the peer
had probably just closed it as unused.

## Other observations

- A full exit used to refuse resumes until a stream timed out. The checker missed it, since it excuses
  one reset for each lost stream without matching them. `history.unresumed_stream_count` now checks it,
  and was 0 in both full-size runs since the fixes (`f6a269d`, `35f9ac5`).
- A machine that dies sends no reset. Its exits' streams cannot be told from paused ones, so the
  application gets its reset after 63 s, and not after 1.3 s as when only the daemon is killed.
- Bulk payload is 62% of the saturated exits' capacity, against over 80% on a single path. Any of three
  equal hops can be a flow's bottleneck, and each flow has about 120 kbit/s on links of its own, so
  writes are small. The bulk flows' Jain index is 0.5 under both schedulers.

## Overdrawing a cold estimate failed

`5729218` kept the pacing rate at 2.4 kB/s per waiting flow until a capacity was measured, to end the waits in the opening burst.
The independent check woke 300 downloads on cold 4 and 10 Mbit/s relays: added p99 rose from 93 to 1,088 ms and from 15 to 885 ms, and
the longest gap from about 1 s to 2.5 s. The bound also applied during a drain, so the relay could not empty its own queue,
never measured a capacity, and kept the bound. Its count of flows was also too high with several workers. No run had shown a
gain, so we reverted it. A next attempt must end at the first sign of a queue, and needs a reproduction of the burst first.
