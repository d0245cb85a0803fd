# The cost of a busy relay

**Problem.** A middle relay with 3,000 links and 25,000 circuits should fill 1 Gbit/s on 0.7 core. The
first run needed a whole core for half of that.

**Outcome.** The changes below fill 90-96% of the link on 1.04 cores, about 0.3 of which is the emulated
network. [busy-relay-cpu.md](busy-relay-cpu.md) and [memory-after-bursts.md](memory-after-bursts.md)
continue from there. Unless stated otherwise, figures are from 8 AMD EPYC vCPUs.

## Measuring it

Real neighbours do not fit on one machine, and their own queues would mix with the relay's. The peers
are therefore tasks in the load generator that speak the link protocol and apply only the relay's
layer. They plug in below the ordinary workloads, so schedules, payload checks and reports are shared.
Four things corrupted the first measurements:

| Symptom | Cause | Fix |
|---|---|---|
| The network went silent and the run hung, without a log line | The first `SO_RXQ_OVFL` message of the delay line's packet socket trips the hardened user copy check of Linux 7.3, which kills the thread | `PACKET_STATISTICS` |
| The delay line was 48 ms late | One thread ran the TCP stacks of both sides; the next row contributed too | `PACKET_FANOUT` |
| Everything was 90 ms late at p99 | Sampling `ss` forked a 600 MiB process each second | Spawn without a fork: 5 ms |
| Idle p99 of 170 ms, which made "added" delay negative | 120 Mbit/s of low-rate traffic met the pacer's initial 10 Mbit/s | Start it 4 s before the idle phase |

A veth pair delivers a packet inside the sender's system call, so `net_rx_action` under the relay's
`writev` is 25-35% of its profile. Receive packet steering would move that work to other CPUs, but an
unprivileged user namespace is not permitted to configure it. All figures include it.

## Roofline

The design prototype gave 5-9 Gbit/s per core for bulk alone, in 16-64 KiB writes. This load is
different. Per second, with unit costs from the design prototype:

| Work | Count | Unit cost | Cores |
|---|---|---|---|
| Three AES-GCM passes (TLS in, onion, TLS out) | 112 MB | 0.38 ns/B | 0.04 |
| Small writes and their reads: requests, acknowledgements, credit, setup | 8,500 | 12 µs | 0.10 |
| Writes of about 20 kB and their reads | 6,300 | 18 µs | 0.11 |
| `TCP_INFO` | 5,500 | 1.5 µs | 0.01 |
| Handshakes | 200 | 81 µs | 0.02 |
| **Sum** | | | **0.28** |

The profile of the result (`perf record -g`), in cores:

| Emulated routers | Rest of the kernel | Ciphers | Copies | Other user code | Handshake and control threads |
|---|---|---|---|---|---|
| 0.32 | 0.34 | 0.07 | 0.05 | 0.21 | 0.05 |

No function exceeds 5%. The hot instructions in user code are the first loads from a link, a channel or
a key, which have left the cache since their last use. The kernel costs more than the prototype's
loopback did. The probable reason, which we did not confirm by counting packets: at 20 ms RTT and
40 kB/s per link, TCP sizes its offload segments at two packets, so one 20 kB write traverses the stack
seven times. That fits the observation below that a quarter fewer writes gave only 12% at 20 ms, and
far more without delay.

## What each change gains by itself

Single runs of `busy-middle` with one change switched off, on the same machine as their reference.
Identical runs differ by about 5%, so the write counts are the reliable column.

| Change | Without | With | Kept |
|---|---|---|---|
| The floor starts 225 ms later after a write of 8 KiB or more | 17,800 writes/s, 0.76 Gbit per CPU-second | 13,800, 0.79 | yes |
| A credit grant waits for another write to its link | 16,100 writes/s, 0.82 | 13,500, 0.88 | yes |
| A small stream acknowledgement waits 10 s, not 2 s | one more cell per exchange: 1,900 writes/s, by calculation | | yes |
| 256 KiB, not 512 KiB, of bulk per loop iteration | added p50 8.3 ms | 5.0 ms, same throughput | yes |
| mimalloc, collected once a second | RSS stays at 291 MiB after 3,000 downloads end | 54 MiB after 3 s | yes |
| Transparent huge pages for the heap | 0.83 and 0.64; idle RSS 14 MiB | 0.80 and 0.69; 24 MiB | no |
| Fat LTO with one code generation unit | 0.78-0.86 | 0.82, and a six-minute build | no |
| Sleeping 0.5 ms between wake-ups under load (`e05eed8`) | low-rate traffic alone: 0.38 and 0.35 core | 0.43 and 0.44 | no |
| The tick skips quiet links and channels (in `4a67dbb`) | `busy-quiet`: 0.117 and 0.171 core | 0.140 and 0.194 | no |

Copying a cell to the write buffer before sealing it, so that the copy takes the cache misses, was not
measured separately.

**The floor.** Counting writes by urgency and size showed 3,500 floor writes a second, each one cell.
A bulk flow may share a write up to one round early, so at high rates it takes two quanta at once and
then waits two rounds, which was always longer than the floor's 250 ms. Scaling the wait with the
number of flows, up to 330 ms, changed nothing. A longer wait only for flows that stay backlogged
failed under CPU overload, where a write empties the queue. The delay now runs from the flow's last
large write, and a round is 170 ms so that two fit. The price is the longest gap: 500 ms, up from 280.

**Credit.** Two earlier rules deferred a grant only while the queue held one more full write. That was
rarely true, and they saved 3% of the writes. The present rule defers it for two thirds of the
channel's last wait, less the link's round trip, and at most 200 ms. A circuit that does not wait gets
its credit at once.

**Wrong guesses.** We expected rustls's buffered API to matter. Its own functions are about 2% of the
profile and all copies together 5%, so a record layer of our own was not worth its risk. We expected
wake-ups and page table walks to matter in a virtual machine; neither remedy helped.

**Heartbeats** cannot be rarer. The timeout must leave time for a teardown within 5 s, a 2 s pause must
not trigger it, and the interval is what remains. Links without circuits send none.

## All changes together

Alternating runs on one 32-vCPU machine, three each. Other work landed between these commits too.

| | `71b90eb` | `2a3de05` |
|---|---|---|
| `busy-middle`: cells on one core, Gbit/s | 0.73-0.80 | 0.84-0.86 |
| Writes per second | 20,000-20,400 | 14,600-15,400 |
| Peak RSS, MiB | 277-279 | 235-243 |
| Loaded p50 / p99, ms (idle p50 is 41) | 47 / 63-67 | 44 / 64-65 |

`busy-workers-1` carried 0.82-1.07 Gbit/s at `71b90eb`, and 1.48-1.54 at `651f319` in a separate series.

| | Baseline `a843b42` | `651f319` |
|---|---|---|
| `cpu-bound`: the middle's Gbit per CPU-second | 3.03-3.13 | 3.29-3.51 |
| The exit's | 2.68-2.79 | 3.09-3.33 |
| The middle's RSS, MiB | 36-44 | 93-116 |
| `saturated-path`: loaded p99, ms | 79.4-82.2 | 78.0-81.2 |
| `saturated-path-200`: loaded p99, ms | 78.9-81.6 | 79.7-82.4 |
| Their goodput, Mbit/s | 40.7-41.4 | 41.7-42.2 |

The higher RSS probably comes from credit windows that now cover a stall; we did not isolate it.

## Open at `651f319`

- Added p99 is 14 ms, not 10 (it was 8-10 in one series whose idle p99 was higher). The distribution
  has a second peak one link RTT above the first, with 2% of the exchanges. We expected four segments of each
  congestion window, reserved for low-rate cells in slow start, to remove it (`05b5996`). They did not: in three
  alternating runs the added p99 was 8.9-10.5 ms with them and 9.5-10.8 without. Random scenario 105 gained
  (35-65 against 50-135 ms) and 102 lost (98-124 against 58-87), so the reserve is removed.
- With bbr as the host's default, one core fills only 55% of the link.
- With 250,000 circuits the cost per cell holds, but p99 is 31-36 ms against 6-8. The tick visits 10,000
  channels at once there, which is the first suspect. With 25,000 it is 7 ms, at 2.60 Gbit/s (one run).
- When the peers close all 25,000 circuits at the end of a run, exchanges in flight take up to 600 ms.
  We did not separate the relay's part of that from the peers'.
