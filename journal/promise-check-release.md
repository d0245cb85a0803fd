# Independent check of the promises, for the release

The check is by a model that did not write the code. It follows the [earlier passes](promise-check-failover.md), with a new harness.

In 538 runs with 9,538 faults, no stream skipped, repeated or altered a byte or gave a false end of file. No request ran twice, and no daemon exited by itself.
P1 and P5 held. P2 held for circuits with streams, except in one of the project's own scenarios. **P3 does not hold while load starts on slow lines**, P4 fails
there narrowly, and several failover targets are missed.

## Method

The harness shares no code with the project. It drives the release binary through SOCKS5 and HTTP CONNECT, with separate, shared and no credentials, with and without
early data, to servers and endpoints. One process holds both ends of every stream, and verifies seeded payloads. The load has chat, pushes, downloads, uploads, stalling
readers, idle streams, and short streams that half-close or reset from either end. Applications that broke the byte, end-of-file and run-once rules on purpose were each
detected. Teardown times, cell digests and isolation come from the daemons' history files, and held streams from their metrics.

Faults are kills with the same, an old or an empty disk, silent crashes, SIGTERM, pauses, CPU starvation (by SIGSTOP), one-way and two-way cuts of a node or link, address changes
and degraded lines: alone, in chains, three at once and during moves. A suspend is a pause and a cut, with a preloaded library that stops the monotonic clock.

Most runs have two guards, three middles, two exits and an 80 ms path. Relays' lines have 2 to 10 Mbit/s and are shaped in both directions, with a FIFO, fq_codel or CAKE.
About a third have three workers per node. P3 is measured end to end, which is stricter than the promise for each relay.

| | 451d07c to f8e59fc | 9795783 | c449cec, which fixes finding 23 |
|---|--:|--:|--:|
| Seeds | 9500-9562 | 9600-9665 | 9700-9703, and six reruns |
| Runs in virtual time, on Linux 6.1 and 6.12; in real time | 122; 53 | 278; 70 | 15; 0 |
| Runs that did not finish | 1, longer than its timeout by design | 0 | 0 |
| Faults; streams; GB | 3,093; 32,808; 3.1 | 6,106; 58,036; 5.6 | 339; 2,498; 0.07 |

## Promises at 9795783

A check covers one run or one fault. Real-time runs shared three cores, and the harness was up to 0.1 s late in them, which inflates the rows with a bound of 50 ms.

| Promise | Failures | Worst |
|---|--:|--:|
| P1, P2: every byte and cell digest is right; no false end of file; no request runs twice; a failure reply means that no byte arrived | 0 of 348 each | |
| No daemon exits or rejects honest input; different credentials share no circuit; no stream hangs | 0 of 348 each | |
| Streams survive while both ends do (findings 17, 23) | 9 of 348 | |
| Opens succeed, without overload or a lost end (17) | 3 of 294 | |
| Up to 16 kB before a reset arrive; any amount (22) | 0; 29 of 348 | |
| Far ends release closed streams within 80 s (24) | 5 of 326 | |
| P2: teardown within 5 s of one fault; of a chain | 0 of 18; 0 of 41 | 3.1; 4.4 s |
| The same for circuits without streams | 0 of 19; 2 of 42 | 3.1; 5.3 s |
| A 2 s pause tears nothing down (26) | 1 of 56 | |
| No teardown without a fault | 0 of 48 | |
| P2: resume within 5 s of one fault; while another position is full | 0 of 64; 0 of 14 | 0.79; 1.3 s |
| Of the end of faults on both circuits; of a chain | 0 of 42 each | 1.5; 0.32 s |
| Of an address change; of two faults after a cold start | 0 of 42; 0 of 9 | 4.1; 0.98 s |
| Of a relay's restart while the authority is down | 0 of 39 | 0.05 s |
| Active streams flow within 1 s after a guard with 8,077 circuits pauses | 0 of 1 | 0.58 s |
| A fault adds at most 300 ms to the worst exchange; push | 0; 3 of 64 | 281; 392 ms |
| The same while another position is full (25) | 4; 2 of 14 | 1.3; 1.1 s |
| A fault stops bulk for at most 500 ms | 8 of 64 | 0.79 s |
| Degraded relay: p99 within 50 ms after 1 s; no gap over 1 s | 5; 0 of 17 | 206 ms; 0.72 s |
| P3, steady: separate credentials; shared or none | 7 of 29 each | 130; 119 ms (medians 30; 35) |
| P3, in the 5 s after ten transfers reach cold relays | **100; 103 of 104** | 726; 801 ms (medians 141; 164) |
| P3 beside another client's bloated line | 0 of 14 | 24 ms |
| P4 without a fault (27) | 3 of 104 | 1.14 s |
| P5: reply 1 within 1 s | 0 of 14 | 0.60 s |
| A client continues within 1 s, after 2 or 10 minutes offline or suspended, or 8 hours suspended | 0 of 14 | 0.60 s |
| A dead exit's streams are reset within 60 s | 0 of 8 | 58.0 s |
| SIGTERM ends a node by its `shutdown_timeout` of 5 s | 0 of 275 | 5.07 s |
| No third guard in 2 minutes at 1% loss | 0 of 13 | |
| Behind a 4 s FIFO, p99 is within twice plain TCP's (17) | **11 of 14** | 4.2 times |

The table omits two alarms that were traced to the harness. One matched a missing port number to another stream's, and in the other it waited for a stream that
had been reset as in finding 13. During the first pass it also stopped counting what plain TCP does between a cut or crashed exit and its server, and the streams that an exit keeps
after a cut that outlasted the client's timeout.

Not checked: floods, memory limits, the cost of standbys, 10,000 circuits, `finchway connect`, and P3 on lines above 10 Mbit/s.

## Earlier findings

| | State |
|---|---|
| 9 | Fixed, on two seeds. `fault-full-exit` refuses in 5 ms at p99. `fault-short-cuts` has no false teardown and gaps of 0.6 s, but misses P3 with 350 and 882 ms |
| 13, 21 | Traced, and permitted. Early data takes a spare circuit to the dead process, so the restarted one answers `unknown_token` lest a request run twice. Three streams on 9795783 |
| 14 | Fixed: the worst wait in a cold start is 0.69 s, or 0.98 s with two faults, instead of 6 and 11 s |
| 15 | Not seen for short messages; but see 22 |
| 16 | Mostly fixed: an abandoned open is released after a minute. One stayed on 83c85f3, where the client moved it just before its confirmation arrived |
| 17 | Open. Fewer opens fail: one was refused in each of 3 of 14 runs, against up to 8 in 5 of 6 runs before these changes. The p99 is no better: a median of 2.8 times plain TCP's, against 2.2 |
| 18, 19 | Not seen |
| 20 | Open. On seeds 9600 and 9601, `fault-random-moves` adds 0.8 and 3.6 s at p99. The first also has a teardown of 6.2 s and a gap of 1.01 s. Neither has a false teardown |

## New findings

| | Finding | State |
|---|---|---|
| 22 | A fault truncates the data before a reset, such as the last 407 of 32,961 bytes. The stream ends in a reset | Less frequent, and `docs/failure.md` now promises only 16 KiB. On c449cec one message of 5 kB lost its end too: the exit's own line was at 1% of its rate, and it waits 3 s for the server |
| 23 | An endpoint discarded the complete reply to a half-closed request after 60 s, while the client was offline | Fixed by c449cec: five seeds that failed now pass. In return, a finished stream whose last acknowledgement is lost stays at the endpoint, as one did |
| 24 | An open with early data that times out while the client is offline stays at the endpoint. So did one at an exit, after its own reset overtook it | Open. By the code, the far end's timeout for detached streams bounds it; the runs ended before that |
| 25 | With a position at `max_circuits`, a moved stream stalls again after 2 s. In the traced run, its standby got `activation_refused` before the dead relay's circuits had freed their slots | Open |
| 26 | A client that had been paused for 2 s tore an upload's circuit down with `probe_timeout`. The stream resumed in 0.16 s | Open. One rerun of the seed did not show it |
| 27 | In the first 2 s of load on mixed lines of 2 to 8 Mbit/s, a stream waits over 1 s. On de54bbc an upload that shared credentials with a download waited 1.6 s for its first acknowledgement | Open |
| 28 | On 843b3b0, clients in `fault-random-moves` rejected honest input | Not seen after 2595517, which ends a probe loop |

## Test changes from 6cee33f to c449cec

No scenario lost or loosened a target, and the history checker is unchanged.

| Change | Verdict |
|---|---|
| 6619828 removed the test that waiting turns make up for a late wake-up, but kept the behaviour | **Weakened**, and restored by ee03790 |
| The downlink model bounds the worst link's p99 delay instead of the longest queue, at the same 15 ms | Not comparable: it omits the worst 1%, but now has whole cells and counts transmission |
| Tests of servers' windows, on a new model with other counts and times | As strict: they follow the redesign, and add bounds on utilization and the queue |
| Two tests of the move reserve fill a relay by `bandwidth_rate` instead of `max_circuits` | As strict. Moves no longer exceed `max_circuits`, and a new case asserts that |
| A guard's warning takes 150 requests instead of 100 | Follows the documented minimum of 30 s, which a new test checks |
| Uplink simulation | Stricter: two tests are ignored as known misses, instead of five |
| Chains of pauses; the progress floor under a peer's rate; wire vectors | Stricter, or they follow design changes |
| Tests of turn limits, the minimum RTT filter, the uplink limit on servers, the local segment size, late polls, provisional refusals and a transfer's return | Removed or replaced with their mechanisms |

## The TLS record layer

A reading of 8e3622b against section 5 of RFC 8446 found no nonce reuse, no truncation that passes for a close, and no data left buffered after the handshake. It is not an audit.
The layer accepts outer types 20 to 22 and slightly oversized plaintext from a peer that has the key, and sends no fatal alert. It closes on a session ticket or
a fragmented key update, and does not limit the rate of key updates.
