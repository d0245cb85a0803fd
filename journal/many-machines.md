# Running one scenario on many machines

A network of 6,500 relays and 60,000 clients holds over 600,000 links. The harness had to spread it
over machines without root and without an agent, and keep its load, faults and history checker.

## Packets between machines

| Option | Outcome |
|---|---|
| Real addresses and one port for each relay | Not built. Shaping for each relay needs root on the machine's own interface |
| VXLAN between the cores | Not built. Creating the device needs root in the machine's own namespace |
| The delay line sends remote frames over UDP | Chosen. The socket is opened before the process leaves the machine's namespace |

The delay line already holds every frame in user space, so regional delays became a table lookup
there. The price is CPU. On virtual machines whose own network is also a user-space tunnel, 13,400
packets a second took 79% of 4 cores, of which the daemons used 1.1 cores. We had estimated 80 µs a
packet for the emulation and measured about 160.

Each datagram carries a sequence number and a timestamp. Without them the first runs would have
looked like a scheduler defect: at 73% CPU the tunnel's p99 lateness was 38 ms, and flows that crossed
no saturated relay had the same added p99 (133 ms) as those that crossed one (129 ms).

## Hiding the real network's jitter

At first the sender delayed a frame and then tunnelled it, so all jitter came on top. The p99 was
8 ms on 6 machines and 15 to 27 ms on 174, and an exchange crosses the tunnel eight times.

| Option, on 6 machines, one run each | Tunnel lateness p99 | Idle excess p99 of an exchange |
|---|---|---|
| Delay at the sender (three runs) | 5.0, 7.7, 8.9 ms | 23 to 27 ms |
| The same under `nice -n 19` | 5.0 ms | |
| The same on 4 of the 8 virtual CPUs | 3.9 ms | |
| Send at once with the due time, and delay at the receiver (`12ac055`) | 1.9, 2.1 ms | 6 ms |

Every frame has 5 to 95 ms of emulated delay, which now serves as a jitter buffer. The receiver
converts the due time with the minimum transit time from that sender, so no clock is synchronized and
the shortest delay is what it was. The offset moves only in steps of 0.5 ms, because a new minimum for
each frame of a burst would reverse the burst. The last row also has a cheaper delay line, which we
did not measure apart.

Batching the wake-ups gains a little (360 relays on 10 machines, one run each):

| Sender | Wake-ups a second, seven busiest thread kinds | CPU in the opening burst | Tunnel lateness p99 |
|---|---|---|---|
| Four threads, woken by each frame | 34,400 | 60% | 1.2 ms |
| **One thread, every 1 ms** (`4f77bab`) | 22,900 | 53% | 1.5 ms |
| One thread every 2 ms, and the receiver every 1 ms | 19,100 | 49% | 2.6 ms |
| Two threads, every 2 ms | 20,900 | 57% | 3.8 ms |

With free path choice each machine receives 21,000 packets a second, and 640 relays on 26 machines had a lateness p99 of
23 ms at only 57% CPU. Delivering a frame runs the router and the host's TCP in the caller, so the one receiving thread
averaged 46 to 70% of a core and fell behind in bursts. Three threads, each for a third of the hosts, lowered the p99 from
8.6 to 2.8 ms, and the worst machine's from 17 to 6 ms (200 relays on the same 8 machines, one run each; the daemons differed slightly).

Running the daemons under `nice -n 10` (`3cf3ec4`) lowered the packets that were over 50 ms late before
the load from 294 to 29 on the median machine, at full size, although that run's period was longer.

We had dismissed several frames in one datagram, because at full size a machine sends each other one only about 100 a second. But frames between
regions have 40 ms or more to spare, and can leave with the next urgent one. A frame now waits for half of its delay beyond 10 ms, and a generated
host's delay rose from 5 to 10 ms. We did not measure this alone, and on 12 machines the CPU time of their own tunnel did not fall (0.8 core).

With that, `chrt --fifo` for the threads `tunnel` and `delay-line`, and less load, 32 relays a machine had a lateness p99 of 1.0 ms, and a machine with 26% steal time 2.9 ms.
Of a machine's 2.9 busy cores, the daemons' data paths took 1.1, the machine's own tunnel 0.75, ours 0.75, and the load 0.07.

No buffer helps a machine whose host withholds its CPUs. One of 180 had 44 to 58% steal time and
packets that were 1 s late, while the p99 over all machines stayed within its bound. The report
therefore lists the worst machines.

## Real failures

| Option | Outcome |
|---|---|
| The harness signals its daemons and drops their packets (`machine_faults`) | Kept, since it needs no help from outside. But the kernel of a killed daemon sends resets, so teardown took 0.6 s where a dead machine takes 4.5 |
| The operator tells `merge` what failed and when | Not built. It needs synchronized clocks |
| Each tunnel records silences, and `merge` infers the outages | Chosen. It found all 27 outages of 180 machines, each starting within 0.6 s of the command's schedule |

The survivors' records do not suffice: a client knows only its first link, so no path through a dead
relay can be traced. Hence `testnet recover`. Real failures also broke three assumptions of the
checker. A circuit within one machine survives that machine's cut. A circuit can be built between
the end of a cut and the last peer's noticing it. And load servers fail with their machines.

## Staying in step

A start time on the command line would need synchronized clocks and a guess at the cold start's
length. Machines instead pass four barriers over TCP: before the daemons start, before the first
phase, before the servers stop and before the daemons stop. The last two keep a fast machine's exit
out of a slow machine's records. Identity keys derive from the seed, so no key is exchanged.

## Which relays saturate

| Design | Result |
|---|---|
| Free paths for bulk flows, which saturates every exit and the relays that advertise 4 times their rate (`beb4926`) | 695 packets a second for each relay. 200 relays took 73% of 40 cores; 360 starved them, and exits used 31% of their uplinks |
| Bulk clients restricted to the slowest 9% of the relays (`4f4e336`) | 257 packets a second for each relay, 42% CPU at 4.7 relays a core, and the subset's median use is 95% |

The first is closer to reality, and needs 2.7 times the packets. With
the second, most of the cost is there before the bulk load starts: CPU is at 36% in the idle phase.

## Measuring added delay

Loaded p99 minus idle p99 hides queueing when paths differ. With round trips from 40 to 760 ms, it
gave 43 ms, a pass, for a run in which the same difference over each flow's own idle median was
132 ms. At full size the two are 25 ms (probes) and 64 ms. The report has both, and the target
applies to the second.

That figure can flatter too, whenever the idle phase is disturbed. Two runs had an idle p99 of 90 to
150 ms, and one of them a negative added p99: an exit gave streams that opened in a burst a window of
two segments, so their first response took a second round trip (fixed in `78d6ac7`). Read the loaded
column as well.

## Size of the records

A share is postcard in Zstandard, with exchange times as differences in units of 10 µs and cell
digests cut to 14 bits. The steps were not measured separately, except that Zstandard takes one share
from 998 to 410 kB (xz: 361 kB). A full run gives 68 MB, or 97 MB with machine failures, and
merges in 18 to 26 s. Our estimate was 55 MB.

## netem

The development kernel lacks netem, so that path ran once on Debian's 6.1.0-61 under QEMU's software
emulation, from an initramfs with BusyBox, iproute2 and the binary. The scenario had delay, jitter,
loss, tbf below netem and a rate change, under `paced` and `fifo`. Six netem disciplines were in use,
the delay line was not, and every byte was correct. The bare path's median was 191 and 312 ms for 132
configured: the emulated CPUs were too slow for any timing, and the reports said so.

## The generated network

| | Default | Option |
|---|---|---|
| Relays | 6,500, of which 15% are exits and 53% can be guards | `--relays` |
| Lines | Symmetric, with 100 ms FIFOs. Median 30 Mbit/s, p90 160, p99 400, divided by 10 but at least 5 Mbit/s | `--rate-divisor` |
| Clients | 60,000, each with its own guards and freely chosen paths. 20 share a process, address, pacer and directory | `--clients`, `--clients-per-process` |
| Regions | Europe 60%, America 30%, Asia 10%; 40 to 90 ms between them, plus 10 ms for each host (5 before `d9077a5`) | |
| Churn | Each relay restarts every 2 hours, for about 10 s | `--relay-uptime` |
| Failures | None. With the option, that share of the machines has its daemons killed, as many are paused for 10 s, and as many cut off | `--machine-failures` |

| Workload | Clients | Traffic |
|---|---|---|
| `probe` | 5% | An exchange of 1 to 4 kB every 2 s, on the idle network too |
| `download`, `upload` | 8% (`--bulk-clients`) | Endless |
| `chat` | The rest | Such exchanges, for an eighth of the exits' capacity |
| `fetch` | 1% | An exchange on a new circuit every 5 s. Absent with failures |

Bulk and chat streams start in the first 10 s of the loaded phase, so their surge is measured.

## One large machine

One process could not carry 160 relays on 32 cores: its delay line ran late. Eight processes with `--machines` on the same machine could.

| Option | Outcome |
|---|---|
| Start those processes automatically, and merge their records | Not built. Each packet between them also crosses a UDP socket, and such a run has no bare path, shared line, Tor or `records.json` |
| **More threads in the one process** | Chosen |

The eight processes differed in two ways that we expect to matter. They had 32 threads for packets and 32 for load, where one process was capped at four of each, and their daemons ran under `nice -n 10`.
A run now takes one thread of each kind for 16 hosts, from four up to half the cores, and lowers the daemons' priority from 80 hosts on.

That change was made on a shared host, where it could not be timed. Our one attempt, 64 relays with a debug build on four contended cores, had not finished its cold start after three minutes.
There, the harness's polling for readiness took 0.4 cores, as much as the delay line.

Two later runs of 160 relays and 1,500 clients used release builds on 32 cores, with seed 1:

| Host | Packets late, p99 | Last client ready | False teardowns | Added p99 across saturated relays | Refusal p99 | Downloads |
|---|--:|--:|--:|--:|--:|--:|
| Other tests running | 5.7 ms, so no result | 138 s | 1,037 | 72 ms | 27 ms | 48 Mbit/s |
| Idle | 0.4 ms | 14 s | 0 | 68 ms | 23 ms | 46 Mbit/s |

On the idle host one process has valid timing, with half of the CPU time. That run misses P3 and P5. With eight processes, 0.3.0 had added 44 to 50 ms and carried 54 to 58 Mbit/s,
so this may be a regression. The two versions have not been run alternately, and the cause has not been traced.

A release build of `fe0f63ac` later ran that network three times, alone on a 32-core AMD EPYC guest with Linux 6.18.44. Times are in ms:

| Seed | Packets late, p99 | Added p99: all flows | Across saturated relays | Their first 15 s | Excess p99 of all exchanges | Downloads, Mbit/s | Longest download gap | Last client ready | Mean CPU load | vCPUs' total wait for the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 93401 | 4.1, so no result | 101 | 88 | 100 | 106 | 48.1 | 888 | 13 s | 73% | 146 s |
| 93402 | 3.2 | 84 | 81 | 82 | 92 | 49.0 | 715 | 12 s | 71% | 40 s |
| 93403 | 2.0 | 124 | 164 | 83 | 129 | 50.2 | 696 | 11 s | 66% | 110 s |

Every run missed the three P3 targets, and the first also the limit of 4 ms on late packets. No other check failed, and there was no false teardown.
**No run recorded a refusal**, so the refusal p99 of 23 ms was neither reproduced nor shown to be fixed.

The added p99 across saturated relays is higher than the earlier 68 ms. The seeds differ, and packets were five to ten times later than in that run, so this does not prove a second regression.
But the run with the least lateness was the worst. Relays that refuse nothing may be admitting too much; we have not tested that, and 0.3.0 did not run this network in the batch.
The cause was later [traced to the exits' windows](generated-network.md).
