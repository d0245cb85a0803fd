# From one core to two thirds

**Problem.** At `6417650`, `busy-middle` took 1.03 cores against a target of 0.7, with an added p99 of
11-12 ms against 10. [busy-relay.md](busy-relay.md) has the earlier work and the roofline.

**Outcome.** Half of the gain is the daemon's, and half is a correction of the emulation.

| Three runs each | Cores | Loaded p99, ms | Writes per second |
|---|---|---|---|
| Old daemon, old emulation (8 vCPUs, saturated) | 1.03-1.04 | 61-63 | 13,800-14,900 |
| Old daemon, new emulation (6 vCPUs) | 0.78-0.83 | 63-65 | 15,900-16,100 |
| New daemon (`5b7846c`), alternating with the previous row | 0.58-0.67 | 57-58 | 12,200-12,800 |

With the rest of the machine busy, the new daemon takes 0.71-0.74. Its idle p99 is about 3 ms higher,
probably because quieter links lose their congestion windows more often, so compare loaded p99s.

Other figures here are single runs, which vary by 15% with the machine's other load. We therefore
counted writes by content, and summed `perf record -g` samples by category.

## The emulation

A veth pair ran the relay's router inside the relay's system calls: 0.29-0.39 core. Removing a routing
hop did not lower that, because the link got fuller. Once tbf has a queue it programs a timer for each
packet, and that alone took 0.12 core in this virtual machine. The delay line now comes first
(`d53089b`). The relay still pays 0.06 core to hand packets to it, in place of a driver. We did not
build a shaper in user space, which would have been a second implementation of the bottleneck.

Two errors in the load generator had been blamed on the relay:

- The p99 of 33 ms at 250,000 circuits was one stall, at 86.0 s in both runs that we examined. That is
  21 x 4,096 ms, when Tokio's timer wheel cascades the slot with every flow's final timer. Without those
  timers (`31efd4d`) the p99 is 6-9 ms. The same change stops all circuits from closing while the last
  exchanges are in flight. Such a mass close delays exchanges by about 0.5 s, and no scenario covers it now.
- Emulated peers marked only endless downloads as backlogged, so 6,000 slow finite ones counted as
  low-rate traffic and caused refusals (`d636643`).

## The daemon

A random access to a 256 MiB heap takes 311 ns here, and 201 ns with huge pages. Most user time is
cache misses, so the cost follows the number of operations more than the bytes.

| Change | Gain by itself | Kept |
|---|---|---|
| A low-rate burst does not enlarge the window | 1,400 fewer writes a second, each of which only returned credit | yes |
| Longer bulk turns, with credit for several at once (not measured apart) | 5,150 to 3,200 bulk writes and 2,470 to 1,480 credit writes a second; 310 to 243 MiB | yes |
| A low-rate circuit's grant waits for another write | About 850 writes a second | yes |
| Sleep 0.5 ms between iterations while a pacer above 400 Mbit/s is the limit | Waiting and waking: 0.08 to 0.04 core | yes |
| Huge pages while busy | User time 0.40 to 0.32 core | yes |
| Prefetch links, channels and the next cell | User time 0.40 to 0.36 core | yes |
| Shrink rustls's input buffer after each read | 289 to 266 MiB | yes |
| `sendmsg` for `writev` | `vfs_writev` had taken 0.013 core | yes |
| Sweep tables in adjacent runs; an inline onion layer | Not measured apart | yes |
| Our own TLS record layer (`8f6459a`) | rustls, copies and allocation: 0.13 to 0.06 core | no |

The first change raised RSS to 360 MiB at first: the low-rate windows had been using up the memory budget,
and so had kept the bulk windows small by accident.

Sleeping and huge pages had been rejected earlier. The first had been tried without bulk traffic, and
the second judged by a total that was noisier than the gain.

**The record layer** used rustls's interface for external record layers, and passed tests against
rustls's own. We removed it in `3baa624`: 580 lines of nonce, key update and framing code are too much
risk for 0.07 core. It [returned later](tls-records.md).

**Turns have an upper bound.** Linux halves an idle socket's congestion window once per retransmission
timeout, here 224 ms. Turns over 448 ms apart met a quarter of the window: unsent bytes rose from 0.05 to
1.5 ms, and loaded p99 to 78 ms. A turn is therefore 165% of a quantum, and not 200%.

## Against the baseline

Alternating runs, three each. `588cb62` includes a pacer change that was reverted afterwards.

| | `a843b42` | `588cb62` |
|---|---|---|
| `cpu-bound`: the middle's Gbit per CPU-second | 2.91-3.58 | 2.62-3.29 |
| The exit's | 2.74-3.26 | 2.59-3.16 |
| The middle's RSS, MiB | 36-37 | 96-141 |
| `saturated-path`: loaded p99, ms | 80, 82, 83 | 75, 75, 95 |
| `saturated-path-200`: loaded p99, ms | 79, 80, 81 | 74, 76, 95 |

Both values of 95 come from one round, in which the vCPUs waited 155 s in total for the host.

## Open at `588cb62`

[cell-buffers.md](cell-buffers.md) and [mass-close.md](mass-close.md) continue from here.

- `cpu-bound` has gained nothing. Against `6417650` the middle is level, and the exit fell from 3.04-3.22
  to 2.65-2.69. We did not isolate the cause; the suspects are the removal of the cell pool, the chunked
  resend buffer and the socket options around each destination read.
- The middle's RSS there is still about three times the baseline's.
- TCP sends a 25 kB turn as segments of two or three packets, since it sizes them for 1 ms at the
  socket's own rate. We found no socket option that changes this.

## On a symmetric line

The target is 0.45 core and 200 MiB. Figures are single runs on five shared Intel vCPUs, in most of which the load generator was short of CPU.

**Memory.** Idle circuits held two expanded AES keys each, about 30 MiB in all. A key is now expanded on use and freed after a second
or two (`f529bfc`). The peak fell from 227-229 to 202-210 MiB. It comes when 2,000 downloads start at once; the steady state is about 165.

**CPU.** At 16,000 writes a second, the kernel takes 0.22 core, the cipher 0.07 and X25519 0.04. Our own code takes 0.34, in cache
misses of which none has 3%. So 0.45 needs far fewer writes, and longer rounds conflict with the progress promise.

| Tried | Result | Kept |
|---|---|---|
| A least floor interval of 350 ms, since 4,000 writes a second are single cells | 5% fewer writes, and no measurable time | no |
| Peers' bursts of 0.3 ms in place of 0.1, for fewer reads | No measurable time, and gaps of over 1 s | no |
| A lower limit on standing queues | 5 MiB | no |
| A longest tick of 1 ms in place of 2 | 0.72 against 0.69 core | no |

Two faults showed only at this size:

- The pacer took an iteration of over 1 ms for idle time and discarded its tokens, so the line was 60 to 78% used. We first suspected the
  rate controller, whose estimate was right. With an allowance that grows with the rate (`83c85f3`), it is 93%.
- The first cell of a circuit's first answer was escalated at once and got a write of its own. A 14 kB answer then took eleven
  segments and one more round trip, and the idle p99 rose from 53 to 62 ms (`8df8928`). Letting writes continue past escalated flows had
  changed nothing.

On few cores, some runs also pause for 40 ms once a second, which gives an idle p99 near 80 ms. The test network's `ss` has that
duration and period, and shares the load generator's CPUs. We did not confirm it.
