# Where a busy relay's time goes

**Problem.** A middle with 1 Gbit/s, 3,000 links and 25,000 circuits needed 102% of the CPU time per byte of 0.3.0, and a guard 92%. The target is 75%.
Their excess p99 was 21 and 19 ms, against a target of 20 and a goal of 10. [busy-relay-roofline.md](busy-relay-roofline.md) has the earlier work.

**Outcome.** The middle needs 77% of that time and the guard 84%, and both needed 86% in an earlier batch, so **the CPU target is missed**. They are at about twice their floor.
The median run has an excess p99 just under 20 ms. **The middle adds 11 ms**, against a target of 8.

Full-size figures are from an idle 32-core AMD EPYC guest, with four runs at a time on eight cores each. Profiles are from five Intel vCPUs of a loaded guest, which can emulate only 40% of the
scenario: 400 Mbit/s, 1,200 links and 10,000 circuits. Neither guest has hardware counters.

## The result beside the limit

| `busy-middle:symmetric` | Limit | How it is counted | Measured |
|---|--:|---|--:|
| Cores | 0.39 | A forwarder that only reads, encrypts three times and writes the protocol's 15,000 messages a second, plus the handshakes. On this kind of host it took 0.44 | 0.83 to 0.87 |
| Median exchange, ms | 40.2 | The path, and 8 kB on each of two lines | 45.4 |
| Slowest 1%, ms | about 50 | The same, and the wait for an ACK that Linux imposes on an idle socket; see [below](#where-exchanges-wait) | 61.7 |

The worker computes for 75 to 79% of the time. It waits for its tick or the pacer in the rest, and never for a disk or a lock. Shares of the relay's CPU time, after the changes below:

| Kernel | % | User | % |
|---|--:|---|--:|
| Sending | 13 | AES-GCM | 11 |
| The emulated driver, for data and for the ACKs that reads send | 7 | Copies and the allocator | 4 |
| Receiving | 8 | Write path | 10 |
| `TCP_INFO` and `ioctl` | 3 | Read path and events | 9 |
| `epoll`, sleeping, entry | 3 | Scheduler | 7 |
| | | Downlink's and uplink's controllers | 8 |
| | | Sweeps, timers, clock, circuit setup and the rest | 11 |
| Control and handshake threads, in both modes | 7 | | |

TCP's input, with the processing of ACKs, runs in the emulation's threads, and is in neither the limit nor the measurement. A real host pays for it.
Outside the cipher, no function has 2%. The hot instructions are first loads of links, channels, keys and cells.

## Where exchanges wait

Timestamps at each step of 75,000 exchanges, in one run. Each cell has the median, and the mean of the slowest 1% of the exchanges, in ms beyond the path's 40.

| Step | Idle | Loaded |
|---|---|---|
| Request: downlink FIFO and tick | 0.5, 0.5 | 1.4, 3.0 |
| Request: the relay's queues | 0.1, 0.2 | 0.3, 0.5 |
| Request: socket and uplink FIFO | 0.2, 1.3 | 0.6, 2.2 |
| Answer: downlink FIFO and tick | 0.5, 0.6 | 1.5, 3.2 |
| Answer: the relay's queues | 0.1, 0.2 | 0.3, 0.9 |
| **Answer: socket and uplink FIFO** | 0.3, **21.2** | 0.7, **22.0** |

**The last exchanges are last because their answer needs an eleventh segment.** Linux resets an idle socket's congestion window to ten. Half of the late answers had over 13.5 kB, and most found nothing in flight.
In this run all answers of seven large cells were late, 4.6% of the exchanges: TLS records of two segments, which [cold links](cold-links.md) had just got, made them a few bytes too long.
That raised the idle p99 from 55 to 62 ms, and the excess p99 to 25. With records of three segments they fit again. Then only answers that find a heartbeat or another answer in flight wait, for a part of a round trip.

| `net.ipv4.tcp_slow_start_after_idle`, with records of two segments | Idle p99 | Loaded p99 | Excess p99 |
|---|---|---|---|
| 1, the default | 62, 62, 62 | 68, 69, 90 | 26, 27, 48 |
| 0 | 45, 47 | 61, 57 | 19, 15 |

So that setting now helps under load too, which it did not in a prototype of 0.3.0. No socket option replaces it ([tick.md](tick.md#idle-windows)).

## What each change gains by itself

Whole runs differ by 5 to 15%, more than most changes gain. So an instrumented worker switched each prefetch on or off at random every 40 ms, and we regressed its CPU time on the switches,
the bytes, the writes and the reads. One run then resolves 1%.

| Change | 40%, Intel | Full size, EPYC | Kept |
|---|---|---|---|
| Prefetch the state of all links that have an event, before handling the first | -13 ± 4 of 490 ms/s | -16 ± 5 of 780 | yes |
| Prefetch the next five writes' state before each system call, one dependent load per write | -5 ± 4 | -10 ± 5 | yes |
| Also what keys and maps point to, which takes an `unsafe` load in assembly | -11 ± 4 | -3 ± 5 | [until `fc6c16b4`](#a-second-attempt) |
| Prefetch links in the downlink's reports | -5 ± 4 | 0 ± 5 | yes |
| Prefetch the other channel and its flow while a cell is opened | +2 ± 4 | | no |
| No urgent division among 128 or more links | +3 ± 4. We had guessed 100 divisions a second, and counted 19 | | no |
| Hash maps for the classifier's trees, and a selection for its sort | 20 to 11 ms/s, in two profiles | | yes |
| [Turns in writes that happen anyway](early-turns.md) | 19% fewer writes | 11% fewer writes, 3% less time | yes |
| Peers may write 0.3 ms of the downlink at once, not 0.1 | 30% fewer reads, 2% less time, and 3 ms more at the median | | no |
| `MADV_COLLAPSE` on the heap, of which a third is in huge pages | 7% less user time, once. A call took up to 10 ms, and the heap grew by 14 MiB | | no |
| `net.ipv4.tcp_min_tso_segs = 16` on the host | Sending took 88 ms/s instead of 107, in two profiles | 7.3 and 6.3 ns per byte, against 7.0 to 7.4 | not ours to set |

**The middle's regression was the emulation's.** Emulated peers closed every monitor connection, so the middle opened 3,000 new ones after 2, 4, 8 and 16 s. Its control thread took 64 ms/s, and takes 19 now that they answer.
A guard opens none, and neither did 0.3.0. The authority, which probes every emulated relay, could also run on the relay's CPUs. Figures against 0.3.0 include this correction, and [heartbeats](heartbeats.md) at half their former rate.

## Against 0.3.0

`105fe504` and `e4d9536` ran at the same time on separate cores, with seeds 7300 to 7302. No run missed an `emulation` target.

| | Idle p99 | Added p99 | Excess p99 | Line, % | Longest gap | Writes, 1,000/s | ns per byte |
|---|---|---|---|---|---|--:|---|
| Middle, 0.3.0 | 62, 57, 55 | 38, 32, 45 | | 83, 88, 85 | 908, 1,356, 996 | 21 | 10.0, 8.2, 9.8 |
| Middle | 56, 54, 55 | 14, 11, 7 | 28, 19, 20 | 95, 97, 96 | 620, 563, 580 | 14 | 7.9, 7.3, 7.5 |
| Guard, 0.3.0 | 58, 57, 57 | 27, 34, 25 | | 87, 89, 88 | 1,111, 1,099, 1,227 | 21 | 9.3, 8.5, 8.9 |
| Guard | 62, 54, 54 | 3, 7, 8 | 23, 19, 20 | 97, 97, 97 | 608, 526, 583 | 14 | 7.6, 7.4, 7.3 |

0.3.0 left more of its line unused than in earlier batches, which raises its time per byte and so flatters the ratio. The guard's first run had an idle p99 of 62 again, which we did not trace.

## Relays with few links

Nothing above helps them. `374f6825` and 0.3.0 ran at the same time on the idle host, three times each.

| | 0.3.0 | Current |
|---|---|---|
| `symmetric-50`: cores of three relays, at 41 Mbit/s | 0.47, 0.47, 0.48 | **0.49, 0.49, 0.49** |
| `cpu-bound`: the middle's Gbit per CPU-second | 3.48, 3.50, 3.45 | **3.20, 3.38, 3.30** |

At 50 Mbit/s the cost is [per wake-up](tick.md), and no function of ours has 2% of a profile. Flat out, a profile has 13% in storing cells and loading them again, because the queues exceed the cache.

## A second attempt

Shares are from a profile of the 40% scenario, before the change. We measured only the sum of the first five rows.

| Change | Share of the time that it addresses | Kept |
|---|--:|---|
| A socket's first three flows are inline, instead of in a tree | 1.3% | yes |
| A forwarded channel without keys, credit or cells to release skips four of five maintenance visits | About 1.5% | yes |
| The maintenance sweeps prefetch the next links and channels | About 1% | yes |
| `send` instead of `sendmsg` for one buffer | 0.6% | yes |
| No `unsafe` prefetch of keys and maps. Their crates reveal no address, so safe code has no equivalent | It had saved about 1% | yes |
| Skipping idle links in the sweep | Nearly none, by calculation: a busy relay's link has ten events a second | not built |
| Half as many checks of the send queue | 0.5% | not built: it moves a term of P2's five seconds |

The builds below ran at the same time on a 32-core AMD EPYC guest, one run in each cell. **Its host withheld up to 4.5 CPUs, so these are comparisons and no results**: the busy worker was saturated at 73 to 76% of the line, and 0.3.0's run missed an `emulation` target.

| | 0.3.0 | Before | After | After, with fat link-time optimization |
|---|--:|--:|--:|--:|
| `busy-guard:symmetric`, ns per byte | 15.1 | 12.1 | 11.8 | 11.4 |
| `symmetric-50`, ns per byte | 140 | 150 | 157 | 145 |
| The same in a quieter period | 117 | | | 108 |
| `cpu-bound`, Gbit per CPU-second | 1.69 | 1.43 | 1.58 | 1.71 |
| Build time, s | 204 | 251 | 251 | 696 |

In the quieter period the middle took 1.00 core for 80% of its line, and the forwarder 0.45 for 813 Mbit/s.
In the worst period, two of four middles had downloads that never moved. We kept no logs; a relay that is short of CPU refuses circuits.

The packaged daemon then alternated with 0.3.0 on five vCPUs of a loaded Intel guest. Parentheses mark runs that missed an `emulation` target.
`cpu-bound` is level with 0.3.0 or better, and `symmetric-50` remains undecided.

| | 0.3.0 | Packaged |
|---|---|---|
| `cpu-bound`, Gbit per CPU-second; the middle used 0.5 to 0.6 core | 3.33, 3.13, 3.22 | 3.46, 3.10, 3.72 |
| `symmetric-50`, ns per byte | 108, 141, (238) | 118, (171), 134 |

**Only the packaged daemon gets fat link-time optimization**, through the profile `packaged`. In the profile `release` it would add seven minutes on one core to CI, and to a newcomer's first `cargo run`.

| Also tried, in the quieter period | Result | Kept |
|---|---|---|
| Huge pages from the start | 10.65 against 10.92 ns per byte, and 30 MiB more. At 50 Mbit/s, 117 against 108 | no |
| A shortest tick of 0.85 ms, not 0.7 | `symmetric-50`: 102 against 108 ns per byte, and an excess p99 of 8.2 ms in both | no: one run, and that target has no margin |
| In slow start, bulk leaves 40% of the congestion window free and up to ten segments, not 25% and six | A loaded p99 of 69.5 against 73.0 ms, once | no; see below |

**A wider margin did not shorten the tail.** A turn occupies its link's window for 3% of the time, so by calculation it delays 1.5 to 2% of the answers, and the margin should have saved 5 ms at p99.
We then applied it only to a full uplink of at least 220 Mbit/s, and ran 28% of the scenario in four alternating pairs on a loaded host. The excess p99 was 19.7, 31, 18.2 and 46 ms without, and 40, 19.3, 26 and 25 with it.
In each run's quieter half seconds, the p99 was 60 to 63 ms without and 59 to 67 with it. The host's noise could hide a gain of that size, so an idle host should repeat this.

## What stands in the way

- **CPU time.** The relay is at twice its floor. The kernel, the cipher and the handshakes are half of its time, and 14,000 writes a second are what the protocol needs. The other half would have to fall by a quarter,
  and is spread over hundreds of functions. Prefetching, which removes the misses whose addresses are known in advance, gained 4 to 6% of the total.
  [A second attempt](#a-second-attempt) gained about 2%, and 4% more in the package. Smaller state would help too, since each timestamp has 16 bytes; we did not try it.
- **Delay.** The goal of 10 ms of excess is below the idle relay's own tail, which the kernel's initial window sets. Only the host's sysctl or a route's `initcwnd` removes that.
  The load adds 4 ms at the median: two ticks, and the two FIFOs at 97% of the line.
- **Idle links.** With 13,000 of them, the sweep that visits each ten times a second takes 0.07 core and the timer heap 0.04, of 0.48. We left both, because they time the teardowns of P2.
