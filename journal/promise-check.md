# Independent check of the promises

A model that had written none of the code did this check. It drove the release binary from outside,
with its own throwaway applications, servers, delay line and checker, and used neither the project's
load generator nor its history checker. That harness is not in the repository.

## Method

Twenty scenarios: four on `testnet up`, with and without `--bandwidth-rate` and `--endpoint`, and
sixteen with a network namespace per daemon. Those have 4 to 50 Mbit/s uplinks with a 300 ms FIFO, a
65 ms path and one to four workers. Both ends of each connection record what they send and receive,
and compare every byte with a seeded payload.

The traffic mixes saturating downloads and uploads, probes, idle streams, stopped readers, and short
requests with optimistic data, half-close in either order and resets. Faults hit relays, authorities,
clients and endpoints: SIGKILL, SIGINT, SIGTERM, SIGSTOP, one- and two-way cuts, one cut link, an address
change, and restarts with old or empty data directories.

The machine was a shared 32-core AMD EPYC. A latency miss counts only if the generator's own p99
lateness was at most 6 ms.

## Promises and results

Figures are from the fourth full run, on 2a3de05, unless a row says otherwise. Of its 374
checks, 349 passed, 16 failed and 9 were invalid because of lateness. The
[repeat](#repeat-after-the-fixes) has the later state.

| Promise | Result |
|---|---|
| P1: in order, once, unaltered. No request arrives twice | Held in all four runs: 1,225 random faults, 41,072 connections, 44 GB |
| P2: acknowledged bytes are never lost | Held, after the fix of finding 7 |
| P2: both ends see a teardown within 5 s | Held in 24 of 24 faults |
| Data flows again within 1 s of a kill or SIGTERM, and 5 s of a pause or cut | At most 0.94 s and 4.66 s |
| Streams survive guards and middles, and with an endpoint the exit | Held in all four runs. In one, short of CPU, 7 of 1,574 opens reached the 30 s timeout |
| A stream survives 60 s without its exit or client | Survived 50 s; reset at both ends in a 75 s outage |
| A broken stream never ends cleanly | Once violated, before the first byte: finding 11 |
| P3: added p99 under 50 ms, measured here over the whole path | Steady: 14 to 34 ms at 10 Mbit/s; 41 to 56 ms at 30 Mbit/s with four workers, in a repeat on quieter cores. In that repeat, at most 46 ms beside another relay's fault, and up to 90 ms just after a 2 s pause. Findings 8 to 10 |
| P4: progress every second | Findings 1 and 12. Also one gap of 1.11 s while 80 transfers started, and one of 1.15 s under CPU contention |
| P5: a full relay refuses | Of 1,000 opens, 89 to 168 were admitted and the rest got reply 1 after 30 s. Another client was still served |
| A 2 s pause closes no link | Held |
| A stopped reader blocks no other stream | Held, after the fix of finding 3 |
| RSS stays near `max_queue_memory` | At most 38 MiB with a 16 MiB budget and 160 stopped readers |
| Different credentials or destinations never share a circuit | Held, also after resumes |
| SOCKS replies 1, 2, 4, 5 and 6; a failure reply means that nothing was delivered | Held, after the fix of finding 4 |
| A local outage changes no guard. The network runs without authorities. One with an old or empty disk removes no relay | Held |
| Logs and metrics name no client address or destination | Held at the default log level |

No daemon panicked or exited by itself. Not checked: the 10 ms refusal delay and single cells, which
applications cannot see; packet loss; IPv6; overload of descriptors, handshakes or the CPU.

## Findings

| | Finding | State at 2a3de05 |
|---|---|---|
| 1 | When all 89 circuits that a 2 Mbit/s relay had admitted woke at once, they waited up to 1.9 s | 1.22 s. 32cbae1 admits fewer; not yet checked |
| 2 | A saturated 4 Mbit/s relay admitted 1,000 circuits, which then stalled for 6.8 s | Seen once, with the bottleneck of finding 8 |
| 3 | A chat stream stalled for up to 8 s after the bulk streams on its circuit had moved away | Fixed by 42d0ae5 |
| 4 | With optimistic data, the proxy replied "connection refused" to requests that the server had read | Fixed by 8205a52 |
| 5 | Under CPU contention a resume took up to 5.37 s | 4.66 s with 9decbc8 |
| 6 | An application's reset that is lost in a fault reaches the server only after the 60 s resume window | Open; breaks no promise |
| 7 | When its exit was killed, a client discarded a complete response that the application had not read yet | Fixed by 5cf8997 |
| 8 | With the bottleneck on the relay's own host, the estimate stayed 17% or more above the link, and added p99 was 100 to 440 ms | 87 to 154 ms. 1530107 addresses it; not yet checked |
| 9 | Delay jitter from CPU contention lowers the estimates: 30 Mbit/s links carried 14 to 40% | Open |
| 10 | During a burst of 1,000 opens on a 2 or 4 Mbit/s path, another client's added p99 was 250 to 290 ms | Open |
| 11 | An exit was killed just after connecting, and the server saw a clean end of file. `SO_LINGER` is set only after `connect` | Open |
| 12 | Seconds after a 2 s pause has ended, one download stalls for 1.4 to 2.8 s. The exit's kernel drops received segments (`TCPRcvQDrop`), so the server is probably in retransmission backoff | Open |

Finding 8 was an accident. The harness first shaped packets before IP forwarding, where they are still
charged to the sending socket, so TCP Small Queues kept the FIFO near 11 ms and the rest waited in the
relay. The first guess, BBR's pacing, was wrong. One scenario keeps that setup.

## Changes to fault tests

These were reviewed by reading.

| Commit | Verdict |
|---|---|
| 09a3442 | Its narrower fault window is stricter. But it compared a fault's end with the stream's attachment instead of the circuit's completion, which excused a broken spare circuit |
| 8b56cf2 | The guard test is as strict. But a survived fault gave no recovery sample, and a gap that only overlapped an excused period was dropped whole, so a 30 s stall could pass. It also excused TCP backoff at an endpoint, whose local connection is not cut |
| 8da2c2e | Repairs those three rules |
| e4a8afe | As strict: a client's unread bytes are excused only while the stream is open or at a connection reset |
| 52d335f | As strict: it excuses only a fatal fault of the stream's own client or far end |
| e9ee503 | As strict: a circuit that was completed after a restart runs through the new process |
| d233ecb | Stricter: a stream that is never resumed fails the run. But the test suite skips checks with `<=` in their name, and so skipped this one. e4c638a asserts it in the seeded fault test |
| 0bd1589 | Moves code unchanged |
| dc66fcd | Slightly weaker: it drops the recovery sample of a client that was killed while detached, however long the stream had waited. The time until the kill would be a valid lower bound |
| 0b49416, ae55a49, ca48e8d, f6a269d | Add tests and remove no assertion |
| 8d8884a | As strict: the test relay now connects with the product's function |
| 32cbae1 | Same bound, lighter load: `wake-all` has 325 downloads instead of 440, following the lower admission limit |
| 1530107 | Not a fault test. The simulated delay bound at 10 ms of jitter went from 20 to 25 ms; the throughput bound at 30 ms went from 75 to 90% |

## Repeat after the fixes

The whole harness ran once on e4c638a, and once on 92616af after two more changes to destination receive
windows. Limits, seed and workloads were unchanged, process priority was the default, and the host's
congestion control was bbr. The machine was quieter than before, so not every improvement is due to a
fix. Five timed scenarios at a time still kept six cores about 90% busy.

| | e4c638a | 92616af |
|---|---|---|
| Checks passed / failed / invalid | 365 / 9 / 0 | 372 / 2 / 0 |
| Faults, connections, bytes | 388, 14,772, 19 GB | 380, 14,712, 18 GB |
| P1, and no false end of file, hang or crash | Held | Held |
| P2: no acknowledged byte lost; teardown within 5 s | Held; 24 of 24 | Held; 24 of 24 |
| P2: slowest resume after a kill or SIGTERM / a pause or cut | 0.72 / 4.64 s | 0.91 / 4.65 s |
| P3 over the whole path: periods missed | 9 of 30 | 2 of 30 |
| P4: longest gap | 0.91 s | 0.89 s |
| P5: admitted of 1,000 opens. The rest got reply 1, and another client was served | 61 to 117 | 62 to 132 |
| The other rows of the first table | Held | Held |

Every failed check was P3. These are all of them, as the worst class's added p99 in ms:

| Uplink | Period | e4c638a | 92616af |
|---|---|--:|--:|
| 10 Mbit/s | Steady | **72** | 23 |
| | From 1 s after a 2 s pause of the guard / exit / client | **68 / 52 / 63** | 27 / 23 / 7 |
| 10 Mbit/s, bottleneck on the relay's host | Steady | **51** | 27 |
| | Beside the kill of another middle | **60** | 29 |
| | From 1 s after a 2 s pause of the middle | **75** | 23 |
| 30 Mbit/s, four workers | From 1 s after a 2 s pause of the guard | **54** | **76** |
| 4 Mbit/s | During 1,000 opens | **127** | **272** |

P3 bounds one relay and these figures cover three, so they do not show which relay, if any, exceeded
50 ms. The steady 72 ms comes from one episode of 0.2 s. The other 10 Mbit/s network, on the same cores,
had slow probes at that moment too, which suggests the host as the cause; the generator was not late.

One run per commit cannot separate the two changes from noise. They address stalled downloads that the
project's own scenarios found. This harness did not show those stalls on e4c638a, so it does not verify
their fix.

| Finding | State at 92616af, with figures from both runs |
|---|---|
| 1 | Passed: 0.91 and 0.89 s, with 61 and 62 admitted circuits |
| 2 | Not seen: at most 132 admitted, longest gap 0.55 s. The flood was not repeated with the bottleneck on the relay's host |
| 3, 4, 5, 7 | Still fixed |
| 6 | Open; no check covers it |
| 8 | Fixed by 1530107: 13 to 75 and 14 to 48 ms, close to the figures with the bottleneck one hop away |
| 9 | Not seen: the payload was 85 to 86% of 30 Mbit/s. These cores had no contention, so it stays open |
| 10 | Open: 127 and 272 ms at 4 Mbit/s. 30 and 20 ms with a configured rate of 2 Mbit/s |
| 11 | 45fafb6 sets `SO_LINGER` before `connect`. Not seen, but it had occurred only once in four runs |
| 12 | Not seen after 5c035f9: no gap over 0.26 s after 24 pauses |
| 13 (new) | Open. Beside 80 or 160 transfers whose readers have stopped, chat has a round-trip p99 of 166 to 269 ms and a p50 of 90 ms. The p99 was 171 to 197 ms on 2a3de05. The harness records this figure without a bound |
| 14 (new) | Open. Added p99 can still exceed 50 ms a second after a 2 s pause has ended: 6 of 24 pauses, up to 76 ms |

Besides the omissions listed above, these documented rules are not checked: a full exit that admits
resumes, the priority of resumes over new streams, the rate limit on resumes, the keepalive of a
half-closed stream, HTTP CONNECT statuses, `monthly_quota`, most per-peer limits, and the teardown time
when faults overlap.

## Second check

Another model that had written none of the code ran the harness on 124af38, with a new seed and the same
limits and workloads. Ten new scenarios cover overlapping faults, resets during a fault, a full exit,
descriptor overload and long stalls. Everything shared four cores: the nine untimed scenarios at once
(generator up to 106 ms late at p99), then the timed ones three at a time.

Of 559 checks, 547 passed and 12 failed, over 446 faults, 15,358 connections and 8.6 GB. Parts were
repeated on 5431a46 and 10f48e1.

| Promise | Result on 124af38 |
|---|---|
| P1, no acknowledged byte lost, no crash | Held |
| P2: teardown within 5 s | 24 of 24 single faults, and 21 of 21 overlaps of a cut and a pause |
| P2: slowest resume after a kill / a pause or cut / an overlap | 0.75 / 4.68 / 4.77 s. At a full exit: finding 15 |
| An application's reset crosses a fault (finding 6) | 372 of 372, within 0.42 s of a kill and 4.38 s of a pause or cut of a guard or middle |
| P3 over the whole path | 17 to 42 ms in 18 periods at 10 Mbit/s, 3 to 38 ms during floods. At 30 Mbit/s: finding 17 |
| P4 | Longest gap 0.84 s |
| A reader continues after 35 s: near and distant server, segmentation offload, loopback | Longest gap 0.33 s. Later: finding 18 |
| Descriptor overload | A full guard names the reason to a new client and serves connected ones. A full exit leads to reply 1 or status 503 after 30 s; no metric counted that until 3b0171a |

| | Finding | State |
|---|---|---|
| 15 | Faults took an exit with `max_circuits = 100` to 163 circuits: waiting users took the lost slots, and resumes came on top. Two resumes took 1.20 s (kill) and 5.09 s (cut) | Fixed by 9b7e300: 100 circuits, 0.73 and 4.56 s on 10f48e1 |
| 16 | On starved cores, 5 of 1,641 delivered requests were reset at the 30 s open timeout. They had the credentials of bulk streams, and the median uplink estimate was 19% of the link (finding 9) | Not seen on 5431a46, which resumes bulk streams separately and has a new estimator. The median estimate was 40% |
| 17 | At 30 Mbit/s with four workers, P3 was missed in 7 of 9 periods (added p99 of 54 to 134 ms), beside two other scenarios | 7 to 38 ms on 5431a46, but alone on the cores, so the cause is not separated |
| 18 | On 5431a46, one reader waited 25.8 s after its stall. The client held the pending 1.8 MB, which points to its socket to the application | Open. One of five runs with a distant server; the three on 10f48e1 passed |
| 10 | Added p99 during 1,000 opens at 4 Mbit/s | Open: 38 ms, but 62 ms on 5431a46 |

One of the 12 failures was the harness's own. Five servers recorded an end of file because a concurrent
send had consumed `ECONNRESET`. After a real FIN, Linux would have reported `EPIPE`, so the rule now
distinguishes the two. The third check reviewed that change. A race in the harness's setup also kept one
scenario from running on 5431a46.

Still not checked: packet loss, IPv6, overload of handshakes or the CPU, the refusal delay,
`monthly_quota`, the rate limit on resumes, the keepalive of a half-closed stream and most per-peer limits.

### Test changes from 6417650 to 10f48e1

| Commit | Verdict |
|---|---|
| 35f9ac5 | As strict. The full-exit test now expects a refusal while a stream is detached, and has no retry loop. The draining exit's test only declares its resume. No test bounded the circuit count until 9b7e300 |
| 5f34892 | As strict for the new rule: the 85% bound moves from circuits to incoming connections, with its own assertion |
| 2014bef, d8be7be | Stricter; they repair the gaps noted for dc66fcd and d233ecb |
| 12ac055 | Weaker in three rules. It dropped exchanges that overlapped a machine outage, and those that completed after a move. It also excuses a stall after an exit's cut for the cut's whole duration instead of 4 s, which TCP's backoff justifies |
| 37eb4f5 | Repairs the first two. Slightly weaker for real machine outages only: a circuit completed in their last second needs no teardown |
| ebb2dc1 | Stricter bounds for jitter, shares and probe accuracy. An environment variable could bypass one assertion; d9c7e61 removes it |
| 942e559, 5a14d31, 8f6459a | The same 16 ms bound, and moved tests |
| 370f5f2 to 124af38, 30df0a5 | The congestion control and cache rate tests follow new rules, and are as exact |
| d611606, d53089b, 9bd5f18 | No bound changes, but the measurement does. After d53089b the router's CPU time no longer counts as the relay's, so earlier figures are not comparable |
| 600ed56, c6f15aa | New scenarios with relaxed targets: no gap bound for late downloads, admitted ones included; no latency bound in `lossy-path`, and 100 ms in `short-fifo` |
| Others | Add tests or follow the wire format. The cut test of 9588f94 is skipped where `pidfd_getfd` is denied |

## Third check

A third model that had written none of the code ran all 31 scenarios with a new seed and the same limits
and workloads, on eight shared cores, six timed scenarios at a time. It ran them once on 5729218, and once
on 9e0cffe, after finding 19 had led to the revert of that commit.

| | 5729218 | 9e0cffe |
|---|---|---|
| Checks passed / failed / invalid | 557 / 2 / 0 | 556 / 3 / 0 |
| Faults, connections, bytes | 443, 15,851, 12 GB | 444, 16,160, 16 GB |
| P1; no repeated request, false end of file, hang or crash | Held | Held |
| P2: no acknowledged byte lost; teardown within 5 s | Held; 45 of 45 | Held; 45 of 45 |
| P2: slowest resume after a kill or SIGTERM / a pause or cut | 0.95 / 4.64 s | 0.67 / 4.65 s |
| P3 over the whole path: periods missed | 2 of 34 | 3 of 34 |
| P4: longest gap | 0.77 s | 0.86 s |
| P5: admitted of 1,000 opens. The rest got reply 1, and another client was served | 62 to 119 | 61 to 119 |
| Resets across faults, the resume window, replies, isolation, guards, authorities, RSS, logs | Held | Held |

Every failed check was P3. These are all of them, as the worst class's added p99 in ms:

| Period | 5729218 | 9e0cffe | What the record shows |
|---|--:|--:|---|
| 1,000 opens at a full 20 Mbit/s exit | **51** | 22 | Sampled FIFOs were at most 5 ms, and the exit's own mean delay 0.2 ms. The cores were about 85% busy and the generator 6 ms late, which suggests the host |
| From 1 s after a client's 2 s pause, four workers | **64** | **53** | Only the period's first 14 kB bursts were slow. They were sent just as their streams' backlog from the pause cleared (finding 14) |
| From 1 s after a guard's 2 s pause, bottleneck on its host | 12 | **83** | All classes had spikes for 5 s. The guard's own mean delay was under 2 ms and its sampled FIFO under 10 ms, which points to its kernel, as in finding 8. Not confirmed |
| Stopped readers continue, with segmentation offload | 24 | **54** | Finding 21 |

Finding 13 remains: beside stopped readers, chat had a round-trip p99 of 161 to 348 ms. Findings 10 (31 and
43 ms) and 18 did not recur. [Destination windows](destination-windows.md) explains 18.

### Downloads that start on cold relays

Reading 5729218 suggested a case that no scenario had: 300 open circuits start downloads at once on relays
that have never been loaded. Ranges cover three runs, or two in the last pair of rows. Each pair ran side by
side. The parent commit, 5b7846c, has the same daemon as 9e0cffe.

| Uplink, workers | Commit | Added p99 in the first 10 s, ms | In the next 20 s, ms | Longest gap, s | Drops at the exit's FIFO |
|---|---|--:|--:|--:|--:|
| 10 Mbit/s, four | 5b7846c | 117-201 | 15-35 | 0.59-0.91 | 0 |
| | 5729218 | 1,193-1,752 | 885-1,373 | 2.44-4.31 | 859-989 |
| 4 Mbit/s, one | 5b7846c | 286-388 | 54-165 | 1.09-1.21 | 0 |
| | 5729218 | 1,144-1,241 | 406-1,088 | 1.12-2.47 | 236-536 |
| 10 Mbit/s, one | 5b7846c | 119-123 | 20-29 | 0.55-0.88 | 0 |
| | 5729218 | 200-221 | 25-77 | 0.82-0.88 | 0 |

| | Finding | State |
|---|---|---|
| 19 | 5729218 overflowed a cold relay's FIFO. Its minimum rate also applied during a drain, and it multiplied one worker's flow count by the worker count. Its test had no link, and the 31 scenarios did not show it | Reverted by 23bd376 |
| 20 | Without that commit, P3 is still missed in the first 10 s, in all eight runs. At 4 Mbit/s a cold relay admits all 300 circuits, twice the limit of a measured uplink, and then also misses P4, and P3 in the next 20 s | Open |
| 21 | When stopped readers continued, a 30 Mbit/s exit's estimate jumped from 4 to 161 Mbit/s and its FIFO held 215 kB, or 57 ms. The estimate peaked at 40 to 161 Mbit/s in the four runs whose path to the server bypasses the bottleneck, as on a LAN, and at 31 in the two others. Uploads on that path are the probable cause | Open |

The second check's list of omissions still applies.

### After two changes to receive buffers

All 31 scenarios ran once more on each, with the same seed. The last run had 16 cores: four for the untimed
scenarios, and twelve for nine timed ones at a time.

| | b4c8f18 | 00f2344 |
|---|---|---|
| Checks passed / failed / invalid | 554 / 5 / 0 | 555 / 4 / 0 |
| Faults, connections, bytes | 442, 16,261, 24 GB | 441, 15,787, 11 GB |
| P1; no acknowledged byte lost; no repeated request, false end of file or crash | Held | Held |
| Every connection ends | Held | All but one: finding 22 |
| P2: teardown within 5 s | 45 of 45 | 45 of 45 |
| P2: slowest resume after a kill or SIGTERM / a pause or cut | 0.74 / 4.80 s | 0.88 / 4.82 s |
| P3 over the whole path: periods missed | 5 of 34 | 3 of 34 |
| P4: longest gap | 0.63 s | 0.90 s |
| P5: admitted of 1,000 opens | 61 to 119 | 61 to 122 |
| Finding 20, in six and three further runs: added p99 in the first 10 s | 106-308 ms | 121-295 ms |
| The longest gap in those runs | 1.25 s at 4 Mbit/s | 1.12 s at 10 Mbit/s |

On b4c8f18, one P3 miss followed a middle's pause (54 ms). The other four had the bottleneck on the relay's
host: 66 to 119 ms, including 82 ms in the steady period. In most slow seconds that we traced, the guard
estimated 10.2 to 10.5 Mbit/s on its 10 Mbit/s link and its FIFO stood near 10 kB. So finding 8 has probably
returned intermittently: that scenario missed 0, 1, 4 and 0 periods in the four runs.

On 00f2344, the misses were 57 ms during the flood at 4 Mbit/s (finding 10), 71 ms for the first burst after a
guard's pause (finding 14), and 59 ms when stopped readers continued (finding 21: an estimate of 55 Mbit/s and
209 kB in the FIFO).

| | Finding | State |
|---|---|---|
| 22 | A server that had half-closed never learned of its client's reset, although no daemon kept the stream. An exit's output was cut 50 ms after that reset. The probable cause is that the cut dropped the exit's RST, which TCP does not retransmit; the record does not name the stream's exit | Open. A direct connection has the same limit, but `docs/failure.md` says without exception that a reset crosses a fault |

### Test changes from 10f48e1 to 00f2344

| Commit | Verdict |
|---|---|
| The harness's end-of-file rule | As strict. On plain sockets, a send after a reset failed with `EPIPE` if a FIN had arrived, and otherwise with `ECONNRESET`, after which `recv` returned 0. The rule excuses only the second case |
| 31a2005 | As strict while an outage's start is dated correctly: every circuit that existed then, or was completed within 5 s, needs a teardown. It is stricter for outages of 5 to 6 s. But the exemption no longer depends on the outage's end and also covers kills, which never heal. If two outages merge into one record, or a start is over 5 s early, it hides missing teardowns. No test covers the rule |
| caa2154 | As strict: it assigns faults to the right flow, and changes no rule |
| d636643 | Same bounds, lighter load: emulated peers mark bodies over 20 KiB as bulk. That is the daemon's burst size, but they mark from the first cell |
| 31efd4d | Same bounds, lighter load: emulated circuits no longer all close at the end of the loaded phase. Earlier busy-relay figures are not comparable |
| 059315b | Stricter: `busy-exit` has the default memory limit instead of 1 GiB, and a property gains an assertion |
| 3baa624 | The record layer's tests leave with its code. Slightly weaker in one assertion: a refused server may fail with any error, not only an alert, as before 8f6459a |
| d73f5f6, 2367b3d, b43955c | Follow new rules, and are as exact. One loss test has longer loss; the pacer test's debt falls from 20 to 15 kB with the overdraft |
| 1c86957, ca8f9f9 | New scenarios. `greedy-flow-first` has no latency bound, which is a stated limit of P3 |
| 23bd376 | Removes only the test of the reverted commit |
| b4c8f18, 00f2344 | As strict: the same assertions through the new functions. Neither fix adds a test |
| Others | Add tests. No existing simulation bound changes |

## Fourth check

A fourth model that had written none of the code kept the 31 scenarios and their limits, and added 13:
faults and overload with shaped relay downlinks, random faults at 1% loss, faults that end 625 circuits at once,
1,000 opens on relays that have never been loaded, and 500 TLS connections a second at a 10 Mbit/s guard.

The whole harness ran on a666136, before the last scenario existed, and with another seed on bee00e8. During
that run, a build and other measurements used half of its twelve cores. So the 33 scenarios with time bounds
were repeated once, on fourteen cores. A build overlapped about two minutes of the repeat too.

| | a666136 | bee00e8 | Repeat on bee00e8 |
|---|---|---|---|
| Checks passed / failed / invalid | 774 / 15 / 13 | 770 / 23 / 23 | 649 / 24 / 6 |
| Failed in the 31 earlier scenarios | 2 | 11 | 7 |
| Faults, connections, bytes | 626, 22,167, 10 GB | 608, 23,526, 17 GB | 172, 9,166, 4 GB |
| P1; no acknowledged byte lost; no repeated request, false end of file, hang or crash | Held | Held | Held |
| P2: teardown within 5 s | 82 of 82 | 82 of 82 | 82 of 82 |
| P2: slowest resume after a kill or SIGTERM / a pause or cut | 0.88 / **5.24** s | **2.19 / 5.53** s | 0.74 / 4.68 s |
| P3 over the whole path: periods over 50 ms, invalid ones included | **21 of 55** | **35 of 56** | **27 of 56** |
| P4: longest gap | **3.67 s** | **3.62 s** | **3.63 s** |
| P5: admitted of 1,000 opens at loaded relays / at cold 10 Mbit/s relays | 61-126 / **1,000** | 61-121 / 303 | 61-132 / 332 |
| Resets across faults, RSS, descriptor overload | Held | Held | Held |
| The resume window, replies, isolation, guards, authorities, logs | Held | Held | Not run |

These are all failed checks. P3 figures are the worst class's added p99 in ms. Parentheses mark misses that
are invalid because the generator was late, and an empty cell is a pass.

| Case | a666136 | bee00e8 | Repeat |
|---|---|---|---|
| P3, symmetric 10 Mbit/s, nine periods | Four: 89-541 (five: 76-2,073) | 83, 128 (seven: 59-1,025) | Five: 50.2-158 (2,189) |
| P3, symmetric 4 Mbit/s, 1,000 opens | 63 | (58) | 144 |
| P4 when those circuits wake | 3.67 s | 3.62 s | 3.63 s |
| P3, 30 Mbit/s up and 15 down, nine periods | 9,822 (eight: 101-348) | One (eight): several seconds | Eight: 71-654 (2,945) |
| P4 there, 6 s after the downloads started | 1.77 s | 1.88 s | 2.03 s |
| Payload there, at least 65% of the bottleneck | The harness's error: it divided by the uplink. Really 70% | 55% | |
| P3, 30 Mbit/s uplinks, four workers | | Seven: 82-167 (179, 345) | Five: 65-133 (three: 108-227) |
| P3, 10 Mbit/s uplinks | 67, 77 | 52 (55, 143) | (116) |
| P3, bottleneck on the relay's host | | (115) | 76, 79 |
| P3, 1,000 opens at a full exit | | 62 | |
| Resume among 625 circuits, kill / pause or cut | Passed / 5.24 s | 1.46, 2.19 / 5.37, 5.53 s | |
| Resume at a full exit after a cut | | 5.19 s | |
| P4, chat on a circuit with stopped readers | | 1.08 s | |
| P4, 1,000 circuits wake on cold 50 Mbit/s relays | 1.57 s | 1.09 s | |
| P5 and P4 on cold 10 Mbit/s relays | 1,000 admitted, 1.61 s | | |
| TLS handshakes a second; `docs/limits.md` says 250 | Not run | About 290 | About 300 |

Two more P3 misses on bee00e8 were invalid: 55 ms during opens on cold relays, and 77 ms during the TLS connections.

### New findings

| | Finding | State at bee00e8 |
|---|---|---|
| 23 | About 120 circuits that a symmetric 4 Mbit/s exit had admitted each got 12 kB at once. The servers' first windows overflowed its downlink FIFO (about 2,000 drops), and first bytes took up to 3.6-4.3 s, probably in the servers' retransmission backoff | Open: P4 is missed in five of five runs. One of them was on 80cac59, so it is no regression |
| 24 | With downlinks at half the uplink rate, 100 downloads fill the exit's downlink FIFO. Its uplink estimate falls to about 2 Mbit/s, then rises to 39-52 on the 30 Mbit/s link and stays there while the FIFO is full. The estimator probably takes the queue for another sender's. Six seconds after the start, typing still waits 1.3-4.1 s | Open: P3 is missed in every period, and P4 in every run. On 80cac59: 5.2 s, and a gap of 1.63 s. In later periods typing added 49-404 ms in four runs, against 68-154 ms in one on 80cac59 |
| 25 | In two of those four runs, a stream of 112 kbit/s fell behind at the start and did not catch up: 4-9 s late for 40 s, and 7-27 s late for 110 s. Its twin recovered. Its backlog probably ranks it as bulk, whose share there is close to its own rate | Open |
| 26 | On three symmetric 10 Mbit/s relays, the downlink FIFOs of guard and exit reach 15-40 kB, and the path misses P3 in most periods. In three of four runs, chat that shared a circuit with a download still added 0.7-2.2 s six seconds after the download started | Open. On 80cac59: 57-201 ms, and 1.0 s for that chat |
| 27 | Chat resumed behind 600 idle streams | d1e617e resumes active streams first: 0.51 and 4.68 s in the repeat, but missed on the contended cores |
| 28 | Handshakes without ML-KEM were charged more than they send, which raised a 10 Mbit/s estimate to 14.3 | 11.5 Mbit/s with b5b8553. P3 held in the repeat, at 37 ms |

### Earlier open findings

| Finding | State at bee00e8 |
|---|---|
| 8 | Open: 76 and 79 ms in the repeat. The steady periods passed |
| 9, 17 | Open, and now separated from the commit. The four-worker scenario alone on six cores: 9-23 ms and 83% payload, against 7-28 ms and 84% on 80cac59. Both at once on three cores, 87% busy: 102-179 ms and 52%, against 112-576 ms and 51%. So CPU contention causes these misses, and the generator's lateness does not always show it |
| 10 | Not seen with shaped uplinks only: 26-43 ms. Open on symmetric links |
| 13 | Open: chat's round-trip p99 was 160-211 ms, and once 1,110 ms, while a middle's estimate stayed near 5 of 50 Mbit/s for 6 s on contended cores |
| 14 | Open: bursts added 52 and 76 ms after a pause |
| 18 | Not seen; the longest gap after a stall was 0.74 s |
| 20 | P4 is fixed: 0.77-0.91 s in five runs since 659598b. P3 is open: 152-368 ms in the first 10 s. At 10 Mbit/s it was 305-368 ms, above the 121-295 ms on 00f2344. A cold 4 Mbit/s path still admits about 200 circuits instead of about 120, and then adds 55-64 ms |
| 21 | Fixed: the exit's estimate peaked at 31 Mbit/s in six runs, and added p99 at 38 ms |
| 22 | Not seen. `docs/failure.md` now states the limit |

Not checked: time bounds under packet loss, IPv6, cubic as the host's default, overload of circuit handshakes, the
refusal delay, `monthly_quota`, the rate limit on resumes, the keepalive of a half-closed stream, the rotation of
configured guards, teardowns on over 100 links at once, and most per-peer limits.

### Test changes from 80cac59 to c1298cb

| Commit | Verdict |
|---|---|
| af27cf4 | Stricter. It repairs what was noted for 31a2005, and has a test |
| 97146b8 | The completion rule is as strict: no stream uses a circuit before its acceptance arrives. The second rule excuses more, for a physical reason: a cut of the exit makes its destination connections back off, whether or not their streams are attached. Both have tests on either side of the boundary |
| 817a373 | Weaker by an eighth of a pause, only for flows whose load generator was on the paused machine. That follows from RFC 6298. The rule was written after a run had failed, and that run's retransmission timeouts were not part of the evidence |
| e1bd950 | Weaker by 100 ms, only for a closed link whose peer recorded no teardown. Clock offsets justify that between machines, and c1298cb restricts it to such runs |
| 95070ed, ce7d52a | The same load and the same timestamps. They remove the benchmark's own delay, so earlier refusal and typing figures are not comparable |
| 4f77bab, 3cf3ec4 | No bound changes, and lateness is still measured. They lighten the emulation and raise its priority, so earlier distributed runs are not comparable |
| 93d3ee6 | Weaker: a credit property granted idle credit after any paced step. That was narrowed to a paced last drain, which is the new rule. No test covers the 100 ms limit on a grant's wait |
| d075a60, 7df5f1b | Slightly weaker: a receive buffer may reach three initial windows instead of exactly two, because it is no longer locked between reads |
| e50bf0d, cfde050 | The first replaced the measured random seeds, four of which had missed. The second restores them |
| 9ea7b25 | Adds the mass close that 31efd4d had removed |
| a89dc5f | New scenarios. `cold-wake` allows 150 ms, since its requests are a surge of low-rate traffic |
| d057be3, 9d8dcb1 | The probe and memory tests follow new rules, and are as exact. No existing simulation bound changes |
| Others | Add tests or follow the wire format |

## Fifth check

A fifth model that had written none of the code wrote a new harness, since the earlier one was lost. Its figures are
therefore not comparable with those above, and it ran the parent, aee9a65, as a reference.

### Method

There are 44 scenarios. Three use `testnet up`, and the others a network namespace per daemon, under bbr or cubic.
One process joins their TUN devices and models each link's rate, 300 ms drop-tail FIFO, delay and loss, so it knows every
packet's wait. One scenario shapes with `tc` on the relays' hosts instead. The path's round trip is 64 ms. Both ends of every
connection check a seeded payload. A deliberately faulty proxy showed that the checker reports a flipped bit, a truncation, a
repeated request, a hang and a reset.

Four low-rate classes run beside the load: typing, chat, a steady 112 kbit/s, and 14 kB bursts each way about once a second.
P3 is the worst class's added p99 round trip over the whole path, which is stricter than the promise for one relay. Periods are
short, so the bursts' p99 is their maximum, and an outlier in the idle p99 can hide a delay. P4 includes the wait for a first
byte. A *surge* is the 6 s after 12 to 108 transfers start at once on cold relays, and *steady* the 25 s or more after that.

A miss would be invalid if the generator were over 6 ms late at p99, or over 1% of the packets 4 ms late. None was. ef0c6d4 ran
ten scenarios at a time on 16 shared vCPUs, seven of which had other work during most of the first run. aee9a65 ran four on four.

### Results

| | aee9a65 | ef0c6d4 | ef0c6d4, another seed |
|---|---|---|---|
| Checks passed / failed | 612 / 53 | 621 / 44 | 620 / 45 |
| Faults, connections, bytes | 551, 11,919, 4.5 GB | 551, 11,939, 4.7 GB | 530, 11,894, 4.4 GB |
| P1; no repeated request, false end of file, hang or crash; no reset unless the exit was killed or the resume window passed | Held | Held | Held |
| P2: teardown at both ends within 5 s | 27 of 27 | 27 of 27 | 27 of 27 |
| P2: slowest resume after a kill or SIGTERM / a pause, cut or address change | Within bounds | 0.66 / 4.64 s | 0.63 / 4.65 s |
| P3: periods missed | **36 of 68** | **30 of 68** | **34 of 68** |
| P4: periods missed | **15 of 105** | **9 of 105** | **8 of 105** |
| P5: admitted of 1,000 opens at cold 10 Mbit/s relays; 349 fit | **795** | 301 | **402** |
| P5: refusal p99 beyond the round trip, from the client's `history_file` | 7.0 ms | **14.2 ms** | **10.2 ms** |

Random faults hit relays, clients, endpoints and the authority, three at a time, also over IPv6 at 1% loss. These held in all
three runs: OpenSSH sessions through those faults; no link closed by a 2 s pause; a 50 s outage survived and a 70 s one reset, with
the same guards; no stream left in a daemon after 65 s; RSS (at most 77 MiB with a 32 MiB budget and 160 stopped readers); P4 at 1%
loss; `monthly_quota` (4.5% over, counting Ethernet headers); reloads, SOCKS replies, HTTP statuses, isolation and logs.

On ef0c6d4, relays whose only bottleneck is the uplink added 12 to 30 ms in every steady period, and had no gap over 0.93 s.

The next table has all other failed checks. P3 is in ms and P4 in s. A pair is the two runs of ef0c6d4, a range covers
both congestion controls, and figures in parentheses are from aee9a65. An empty cell passed or was not measured.

| Bottleneck, Mbit/s | P3, surge | P3, steady | P3, from 1 s after a 2 s pause | P4, surge |
|---|---|---|---|---|
| Three uplinks of 10 to 50 | 56 in one of 16 (58-73 in three of 8) | | 57-151 in 6 of 22 (53-110 in 3 of 11) | |
| Three uplinks of 10; 300 circuits wake | 58, 498 (26,942) | Passed (24,426) | | Passed (3.4) |
| One uplink of 20 with a 25 ms burst | 231, 125 (67) | | | |
| Symmetric guard, 10 | 307, 619 (1,298) | | | 0.76, 1.11 (1.02) |
| Symmetric exit, 10 | 205-427 (2,108-2,160) | 67-108 (193-1,604) | | 0.89-1.83 (1.63-1.76) |
| Middle, 30 up and 15 down | 170, 60 (296) | Passed (55) | | |
| Three symmetric, 10 | 283-503 (1,552-2,938) | 76-98 (54-172) | 65-686 in 7 of 8 (58-510) | 1.02-1.36 (1.57-1.94) |
| The same, with chat on a download's circuit | | 72, 69 (5,836) | | 1.48, 0.82 (1.76) |
| The same; 300 circuits wake | 2,757, 825 (28,910) | 57, 50 (25,257) | | **15.3, 7.7** (18.1) |
| Three symmetric, 50 | 130, 187 (509) | 53, 47 (36) | | |
| Three of 30 up and 15 down | 268-355 (3,348-5,810) | 50-109 (429-4,517) | | 1.56-1.95 (2.00-2.45) |
| Symmetric guard and exit, 20; two new transfers a second | 48, 174 (173) | 64, 93 (66) | | |
| Three symmetric, 4; 1,000 opens, then the 108 admitted fetch 12 kB | 178, 112 during the opens (80) | | | **4.68, 4.42** (3.08) |
| Clients of 3 up and 12 down | 58, 173 (27) | 120, 135 (69) | | |

Five more checks failed because the payload was 59 to just under 65% of the bottleneck, all with three shaped downlinks. On aee9a65 one did, at
53%, and it also missed P4 in three steady periods and after the 1,000 opens on cold relays.

Six cases that seemed worse then ran on both commits side by side, three times each:

| Case | aee9a65 | ef0c6d4 |
|---|---|---|
| Longest wait when the circuits of symmetric 4 Mbit/s relays wake | 3.01-3.14 s | **4.38-4.65 s** |
| Payload on three symmetric 10 Mbit/s relays | 65-71% | 65-68% |
| Surge behind a 25 ms burst; steady | 54-165; 50-52 ms | 62-235; 14-16 ms |
| Refusal p99 | 5.9-21.9 ms | 8.4-18.6 ms |
| Clients of 3 up and 12 down, steady | 179-618 ms | 78-109 ms |
| Three 50 Mbit/s uplinks, steady | 18-28 ms | 14-18 ms |

### Findings

| | Finding | State at ef0c6d4 |
|---|---|---|
| 23 | The exit now spaces requests, so its FIFO drops nothing (about 1,200 packets before), and other circuits' added p99 falls from 4.7 to 0.3 s | Open, and **worse for P4**: the last first byte takes 4.4-4.7 s instead of 3.0-3.1 |
| 24, 26 | Surges at a shaped downlink mostly add 0.2 to 0.7 s, and at most 1.4 s, instead of up to 5.8 s. A FIFO still overflows sometimes | Open: P3 is missed in nearly every surge and most steady periods. Downloads miss P4 there while they wait for their first byte |
| 25 | It also occurred with shaped uplinks only: one 14 kB response met the wake of 300 downloads, and its stream stayed 26 s late | Fixed by ce06cd0, and by 5cf8c0d for a shared circuit. That one burst can still be 0.5 s late |
| 29 | 300 open circuits wake on cold symmetric relays. On aee9a65 the exit's downlink overflowed for 27 s. 1e0d7e4 spaced only a stream's first request, which did not help streams that had already sent a header, as those with TLS have | No drops since 1168e7c. Open: about 270 downloads wait over 1 s for their first byte. In a third run the last waited 8.3 s, the exit's uplink estimate fell to 2 Mbit/s, later gaps reached 1.45 s and chat 4 s |
| 30 | On 1168e7c and 4ce6bc1, a relay with a shaped downlink sometimes wrote a fraction of its input for 1 to 2 s under steady load: up to 1.4 s added, and gaps of 1.6 s | Rarer after 72bb3e6, which keeps overdue grants from stopping interactive writes, but open: see the last run |
| 31 | A client whose uplink and downlink are both full overflowed its own FIFOs: 0.4-0.7 s in 5 of 14 runs | Not seen after 15bd19f. Open: it still adds 78-135 ms |
| 32 | When stopped servers read their uploads again, the exit's uplink FIFO held 55-61 ms | Not seen after 677b17b: 16 and 24 ms added |
| 33 | Cold relays admitted 795-865 of 1,000 circuits | 301-402 since c4ee035, and their wake keeps P4. Still up to 15% over the limit |
| 14 | A low-rate stream can still be late a second after a pause | Open |
| 13 | Chat beside stopped readers | Not seen on either commit: at most 18 ms added |

The harness had four errors of its own, all corrected before these figures. It charged a stall to the period before its fault, took a later
gap for a slow resume, and failed a reset whose exit was killed after the client had finished. It also left the first-byte waits of the 300 waking circuits out of P4; those
were recomputed from the records. Its servers use TCP keepalive, because a lost reset (finding 22) otherwise looks like a hang.

The demo, the recipes for curl, ssh, scp, git and pipes, the documented configuration values and all links between documents
were correct. Of 101 mechanical variations of four configuration files, none was misread, and each rejection named its cause.

Not checked: Chromium and rsync, the package, floods of TLS or circuit handshakes, descriptor and CPU overload, a full exit, the
teardown time of overlapping faults, restarts with old or empty disks, the rate limit on resumes, and most per-peer limits.

### The last run

6e2a8a6 then changed two thresholds of the downlink budget. The whole harness ran once on it, with a third seed, 18 scenarios at a time on
27 vCPUs: 623 checks passed and 42 failed, over 546 faults, 11,473 connections and 4.7 GB. P1, P2 and P5 held in every check, as did the other rules
above. The slowest resumes took 0.62 and 4.64 s, cold relays admitted 311 circuits, and the refusal p99 was 4.9 ms. Uplinks alone added 16 to 36 ms in steady periods.

P3 was missed in 31 of 68 periods, P4 in 10 of 105, and the payload once (64%). These are all of them:

| Bottleneck, Mbit/s | P3, surge | P3, steady | P4 |
|---|---|---|---|
| Three uplinks of 15, each with its own cross traffic | 227 | | |
| Three uplinks of 10; 300 circuits wake | 492 | | |
| One uplink of 20 with a 25 ms burst | 180 | | |
| Symmetric guard, 10 | 211 | 81 | |
| Symmetric exit, 10 | 310, 992 | 91, 356 | 1.42, 2.35 |
| Three symmetric, 10 | 330, 447 | 106, 407; 60-93 after all four pauses | 1.17, 1.24 |
| The same, with chat on a download's circuit | | 84 | 1.36 |
| The same; 300 circuits wake | 1,807 | 99 | **7.9** |
| Three symmetric, 50 | 179 | 52 | |
| Three of 30 up and 15 down | 237, 483 | 99, **2,552** | 1.77, 1.98; **1.18** when steady |
| Symmetric guard and exit, 20, with new transfers | 150 | 65 | |
| Three symmetric, 4 | 119 | | **4.80** |
| Clients of 3 up and 12 down | 82 | 134 | |

The steady misses suggested a regression, so both commits ran side by side. That does not separate them: each has occasional long episodes.

| Steady period | ef0c6d4 | 6e2a8a6 |
|---|---|---|
| 30 up and 15 down, twelve runs: added p99 (median), longest gap | 58-594 (88) ms, 1.14 s | 61-133 (83) ms, 0.68 s |
| Symmetric exit, six runs | 51-240 (122) ms, 0.34 s | 53-810 (212) ms, 0.88 s |

### Test changes from aee9a65 to 6e2a8a6

No existing scenario, benchmark, fault test or rule of the history checker changed.

| Commit | Verdict |
|---|---|
| 97c099a, 46208d4 | As strict: the new `burst` key and the idle flows' `start_spread` default to the old behaviour. The `link` workload has no bound, and counts a refusal as an answer, so `connection-flood` would pass if every connection were refused |
| c4ee035, 0f888d1, 71eebc9 | Stricter: the old assertions remain, with new ones |
| d52bb7f | As strict: the test passes the 30 ms that the constructor used to add |
| 677b17b | Stricter: fewer unsent bytes behind a zero window |
| 1e0d7e4, 72bb3e6, 6e2a8a6 | The downlink budget's tests follow its new rules, and are as exact. The test of its growth moves to the new estimator. One test's reads grow from 6,000 to 7,000 bytes, following the larger minimum window |
| 1168e7c | Replaces the request queue's tests with as exact ones for the new rule |
| 0365f3b, fc8709c, f4c82f4, 4ce6bc1, ffaab11, 3a10e92 | Change the daemon and add no test |
| Others | Add tests, or scenarios with the default bounds. `asymmetric-exit`, `symmetric-line`, `shared-slow-circuit` and `crowded-network` measure latency only from 4 to 8 s after their downloads start |
