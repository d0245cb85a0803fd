# Independent check of the promises, with failover

The check is by a model that did not write the code. It ran on f3b0a48 and f43eb65, and [again](#third-and-fourth-passes) on acbc30b and 21d9a33, each time with new seeds.

No run skipped, repeated or altered a byte, gave a false end of file, or ran a request twice.
The second pass found a panic and a busy loop, both since fixed. Several timing targets are still missed, most of all by streams that share
credentials with new downloads, which waited up to 11 s.

## Method

The harness shares no code with the project. It drives the release binary through SOCKS5 with and without credentials, HTTP CONNECT and
`finchway connect`, to servers and endpoints, with and without early data. One process holds both ends of every stream, and records each offset,
end of file and error. The load has chat, pushes to silent clients, downloads, uploads, stalling readers, and short streams that half-close,
close or reset from either end. Applications that broke the byte, end-of-file and run-once rules on purpose were each detected.

Faults are kills with the same, an old or an empty disk, SIGTERM, pauses, cuts in one or both directions, address changes and degraded lines:
alone, in chains, three at once, and on the standby during a move. A third of the namespace runs have three workers per node.

Timing is from virtual time on Linux 6.1 and 6.12, mostly with two guards, three middles and two exits, 10 Mbit/s uplinks behind 200 ms FIFOs, and a
78 ms path. Random faults also ran in real time, in namespaces and under `testnet up`.

| | f3b0a48 | f43eb65 |
|---|--:|--:|
| Seeds | 9000-9017 | 9100-9111 |
| Runs finished within the batch's timeout, of those planned | 243 of 306 | 154 of 216 |
| Faults; streams; GB | 5,389; 69,865; 15.0 | 2,810; 35,496; 10.1 |
| Checks passed; failed | 3,953; 277 | 2,395; 100 |
| The project's fault scenarios, seeds 9000 and 9001: runs that miss a target | 27 of 54 | 23 of 46 |

Unfinished runs count nowhere. Most were the longest scenarios, but finding 12 was among them. The second pass thus has only 12 single faults under load,
and its random faults ran mostly in real time.

## Promises

Failures of all checks, and the worst value. A check covers one run or one fault.

| Promise | f3b0a48 | f43eb65 |
|---|---|---|
| P1, P2: every byte is right; no false end of file; no request runs twice; a failure reply means that no byte arrived | 0 of 243 each | 0 of 154 each |
| No daemon exits | 0 of 243 | **2** of 154 |
| Streams survive while both ends do; none hangs | 1; 0 of 243 | 2; 1 of 154 |
| Data before a reset arrives | 50 of 243 | 0 of 154 |
| Far ends release closed streams, after 10 s; in the second pass 80 s | 49 of 185 | 12 of 119 |
| P2: teardown within 5 s at the far end | 0 of 102 | 0 of 72, 3.9 s |
| At the client, for a circuit with streams | 3 of 42 (a separate batch), 5.8 s | 0 of 72, 3.8 s |
| At the client, with spare circuits | 19 of 102, 6.7 s | 10 of 72, 5.9 s |
| A 2 s pause tears nothing down | 0 of 51 | 0 of 36 |
| P2: resume within 5 s of one fault | 0 of 280, 4.4 s | 0 of 122, 0.64 s |
| Of the end of faults on both circuits | 1 of 120, 5.7 s | 0 of 24 |
| Of one fault while another position is full | 6 of 15, 19 s | 0 of 12, 0.86 s |
| A fault adds at most 300 ms to the worst exchange; push | 5; 16 of 280, 3.1 s | 0; 2 of 122, 357 ms |
| A fault stops bulk for at most 500 ms | 40 of 100, 4.4 s | 4 of 12, 0.64 s |
| Degraded relay: p99 within 50 ms after 1 s | 9 of 36, 1.2 s | 2 of 18, 240 ms |
| Degraded relay: no gap over 1 s | 11 of 18, 16 s | 1 of 9, 1.3 s |
| P3, steady | 0 of 43 | 0 of 24 |
| P3, in the 5 s after load reaches cold relays | 43 of 43, 454 ms | 22 of 24, 462 ms |
| P4 without a fault | 1 of 101, 1.6 s | 0 of 36 |
| P5: reply 1 within 1 s | 1 of 15, 1.02 s | 1 of 12, 1.07 s |
| A client that was offline for 2 to 20 minutes continues within 1 s | 0 of 18 | 0 of 11 |
| A dead exit's streams are reset within 60 s | 0 of 6 | 0 of 4 |
| SIGTERM ends a relay before its `shutdown_timeout` | 0 of 52 | 0 of 20 |
| No third guard in 3 minutes at 1% loss | | 0 of 11 |
| Behind a 4 s FIFO, p99 is within twice plain TCP's | 16 of 16, 15 times | 19 of 24, 11 times |

## Findings

| | Finding | State at f43eb65 |
|---|---|---|
| 1 | A client application's reset overtook its data across a fault | Fixed by 7de5682 |
| 2 | Far ends kept streams that both applications had closed | Fewer. Open: up to three per run of random faults, and as many opens that a client abandoned for another exit |
| 3 | Exit, middle and guard failing 1.4 s apart delayed the client's teardown | Not seen after 6163023, except for spare circuits |
| 4 | With full guards or middles, admitted streams froze after a fault until other streams closed | Fixed by cc47d52 |
| 5 | A fault 8 to 14 s after the other guard or exit had recovered froze low-rate streams for its whole length | Addressed by cc47d52, and not seen in the few loaded runs since |
| 6 | Bulk waited seconds after a fault or behind a degraded relay | Better. Open: `failover` still has gaps of 0.95 to 3.7 s |
| 7 | One client's bloated uplink lowered its 10 Mbit/s guards' estimates and weights to 128 kbit/s, so they refused circuits | Open. Opens failed in 9 of 24 runs, and another client missed P3 in 1 of 12 |
| 8 | In a surge, chat gains 319 ms at the median run if it shares credentials with downloads, and otherwise 57 | Open |
| 9 | `fault-full-exit` refuses in 11 to 37 ms at p99. `fault-short-cuts` has false teardowns and gaps of 3 s | Open |
| 10 | **A guard and a client panicked** on a negative `Duration`, with three workers behind a bloated line | Open. Reproduced in `Uplink::update_rates`; the suspect is a base delay that overshoots below zero |
| 11 | In `fault-random-moves` the endpoint rejected an honest client's input, which fails P1's check, in both runs that finished | Open. Since 6163023 a stall notice can probe a spare circuit while it is extended to an endpoint. No stream data is involved |
| 12 | **An exit whose line is cut busy-loops** on `epoll_wait`, `getsockopt` and `epoll_ctl`. No run with a long cut finished in virtual time | Open, also on 8aca47b. The exit stayed idle in one sample in real time |
| 13 | One stream that opened 1 s after an exit's restart got success and a reset | Not traced. Permitted if its early data went toward the killed process |

The first pass did not tell spare circuits from used ones, and counted 180 bulk checks of unloaded runs as passed; the table omits those.

Not checked: a suspend that stops the monotonic clock, 8 hours offline, 10,000 circuits, CPU starvation, the cost of standbys, shaped downlinks,
floods, and timing in real time.

## Test changes from f228ea7 to f43eb65

| Change | Verdict |
|---|---|
| Stalled uploads: the better of two downloads | Weakened. The first download after 20 idle seconds took 730 ms even without stalls, against 820 with 100. Replaced by one download and an equally idle baseline |
| A full position: 5 relays instead of 10 | Weakened after a failure. c076d77 restores 10, but allows one build per relay beyond 1 s, a stated limit |
| Silent connections: 256 descriptors instead of 128, with twice the connections and a reload | A looser limit, with no reason given |
| `many-links` at 50 Mbit/s instead of 10; `event-loop-lag` subtracts pauses | Easier, but as the target words it. [Not counted as a gain](refusal-latency.md) |
| `degraded-relay` disables `false_teardown_count`, and `bloated-client-line` the refusal delay; `failover-mass` has 9,600 circuits | New scenarios, loosened after they were added |
| `fault-full-exit` and `crowded-network` set `retry_refusals` | As strict: the client used to retry. Retried refusals no longer reach the check for failed streams |
| History checker | Stricter: teardown counts from the first fault, and epochs must rise |
| Scenarios rewritten with `extends` and `cases`; heartbeat tests | As strict |
| Path and pool tests | Replaced by simulations. Four properties had no successor, and were reported |
| Uplink simulation | About 18 cases left with the old estimator, among them a policer, greedy flows and host stalls. The rest keep their bounds on more seeds |
| A request on a link that is about to close | Removed with its mechanism; a retry handles that race |

## Third and fourth passes

The method is the same, with 12 and 6 runs in real time, and every scenario finished at least twice in each pass. The promises are those of the design and of
`docs/failure.md`, `paths.md` and `limits.md`. Cells give failures of all checks, and the worst value. Reruns of earlier seeds are not counted.
The third pass's two cold-start rows are from 35 further runs, with seeds from 9300.

| | acbc30b | 21d9a33, the final daemon |
|---|---|---|
| Seeds | 9200-9208 | 9401-9404 |
| Runs finished in time, of those started | 149 of 149 | 66 of 70 |
| Faults; streams; GB | 2,329; 31,420; 7.5 | 1,014; 13,338; 2.9 |
| P1, P2: every byte is right | 0 of 149 | 0 of 66 |
| No false end of file | 0 of 149 | 0 of 66 |
| No request runs twice | 0 of 149 | 0 of 66 |
| A failure reply means that no byte arrived | 0 of 149 | 0 of 66 |
| No daemon exits | 0 of 149 | 0 of 66 |
| Streams survive while both ends do | 1 of 149 | 1 of 66 |
| No stream hangs | 0 of 149 | 0 of 66 |
| Opens succeed, without overload or a lost end | 4 of 114 | 2 of 51 |
| Data before a reset arrives | 1 of 149 | 0 of 66 |
| Far ends release closed streams within 80 s | 0 of 119 | 0 of 55 |
| Abandoned opens too | 10 of 119, 7 in a run | 2 of 55, 1 in a run |
| P2: teardown within 5 s at both ends | 0 of 108, 4.5 s | 0 of 48, 3.8 s |
| For spare circuits too | 7 of 54, 5.7 s | 4 of 24, 5.8 s |
| A 2 s pause tears nothing down | 0 of 27 | 0 of 12 |
| P2: resume within 5 s of one fault | 0 of 162, 0.71 s | 0 of 64, 0.67 s |
| Of the end of faults on both circuits | 1 of 72, 6.4 s | 0 of 24, 1.45 s |
| Of one fault while another position is full | 0 of 9, 0.47 s | 0 of 4, 0.42 s |
| Of a change of the client's address (new) | 0 of 8, 4.8 s | 0 of 12, 4.7 s |
| Of two faults 3 s after a cold start (new) | 15 of 35, 11.0 s | 1 of 3, 5.2 s |
| No exchange takes over 1 s in that cold start (new) | 35 of 35, 6.0 s | 3 of 3, 5.5 s |
| A fault adds at most 300 ms to the worst exchange | 0 of 162, 286 ms | 0 of 64, 208 ms |
| To the worst push | 10 of 162, 344 ms | 1 of 64, 336 ms |
| A fault stops bulk for at most 500 ms | 32 of 72, 0.71 s | 11 of 24, 0.67 s |
| Degraded relay: p99 within 50 ms after 1 s | 4 of 18, 235 ms | 0 of 8, 47 ms |
| Degraded relay: no gap over 1 s | 0 of 9, 0.69 s | 2 of 4, 1.66 s |
| P3, steady | 0 of 54, 18 ms | 0 of 20, 12 ms |
| P3, in a surge | 35 of 54, 175 ms | 9 of 20, 182 ms |
| P3 beside another client's bloated line | 0 of 9 | 0 of 4 |
| P4 without a fault | 1 of 63, 1002 ms | 0 of 24, 642 ms |
| P5: the error arrives within 1 s | 1 of 9, 1.05 s | 0 of 4, 0.79 s |
| An offline client continues within 1 s | 0 of 9, 0.72 s | 0 of 4, 0.50 s |
| A dead exit's streams are reset within 60 s | 0 of 6, 58.1 s | 0 of 2, 58.0 s |
| SIGTERM ends a relay in time | 0 of 24 | 0 of 13 |
| No third guard at 1% loss | 0 of 9 | 0 of 4 |
| Behind a 4 s FIFO, p99 is within twice plain TCP's | 8 of 18, 7.9 times | 5 of 8, 4.0 times |

The panic (10), the rejected input (11), the busy loop (12), the leak of closed streams (2) and the harm to other clients (7) recurred in neither pass.
Four runs of the longest scenarios were stopped at the deadline. An extra run of exit faults, seed 9400, twice exceeded a timeout no longer than such runs took.
Finding 9 was not rerun, nor `failover`: their runs timed out on a busy machine. What the first passes did not check is still unchecked, and so is the size of the admission reserves.

| | Finding | State at 21d9a33 |
|---|---|---|
| 14 | **Streams that share credentials with new downloads wait for seconds.** Start 10 chats, 6 pushes and 10 transfers at once through cold 5 Mbit/s relays, two in five of them without credentials. Kill a guard 3 s later, and pause a middle for 0.4 s. Streams with their own circuits waited at most 0.67 s | Open. The rerun of seed 9311 still waits 10.9 s |
| 15 | A client's reset overtook its unsent data on four streams, after a stall of over 3 s | Addressed by f9ea177, with a unit test. Not seen since, but a rerun before the fix did not show it either |
| 16 | An open that the client abandons for another exit stays at the first, with an empty connection to the server | Open: the exit cannot tell it from a silent stream, which it keeps for 15 minutes |
| 17 | Behind a 4 s FIFO, opens time out after 30 s | Open, and perhaps worse: seeds 9108 and 9111 went from no failed open to 7, and from 2.5 and 1.6 times plain TCP to 3.2 and 10. Runs of one seed vary widely |
| 18 | A refusal reached the application after 1.05 s | Not seen after 52a428e |
| 19 | Four opens timed out during 30 s of overlapping faults, one with success and a reset | Permitted |
| 20 | `fault-random-moves`, seeds 9000 and 9001, misses P3. On acbc30b it also had a teardown of 5.6 s and 25 failed opens | Open: added p99 of up to 943 ms, a bulk gap of 1.4 s, and one false teardown |
| 21 | As in finding 13, one stream that opened 0.7 s after an exit's restart got success and a reset. No byte reached its server | Not traced |

Finding 14 looks like head-of-line blocking, not a deadlock. All streams of the path move to one standby. In seed 9311 the exit had received at least 128 of its cells
within a second of the fault, and had sent 32 by then, 64 after 5 s and 128 after 9 s. The download and the chats recovered after 3.5 s, but the sparse push and every new open
stayed behind those cells. Untried: attach no stream to a circuit that a transfer has just left, and move its remaining streams too.

## Test changes from f43eb65 to 21d9a33

| Change | Verdict |
|---|---|
| 547a286 tests a rejecting exit apart from the other faulty exits | The old test was wrong: it had three faulty exits, and the limit of three tries was documented before it. The two new tests keep every assertion, require every request to succeed, and each have the two faulty exits that the limit allows |
| Uplink simulation | Stricter, since the removed cases are back. Weaker than the release: five tests are ignored as known misses. Noisy cases judge the median of 9 seeds |
| Host stalls, in 1ef5c86 | **Weakened**: two paths that had passed moved to the ignored test, and one came back |
| `browsers-8`, `many-circuits` | **Weakened**: downloads are unmeasured in the first 8 and 10 s of the competing load |
| An idle client's wake-ups in 20 s: 60 instead of 54 | Looser, but equal to the target of 3 a second |
| `failover-mass` bounds added latency instead of bulk gaps | Stricter: it has no bulk, so the old target checked nothing |
| A full position with 10 and 30 relays; a quarter of an equal share instead of a sixth; SIGTERM behind a slow guard; no rejected input in seeded cases | Stricter |
| A standby counts as intact only if all candidates are | Covers standbys through the same guard, but excuses a stall if any candidate has failed |
| Expected values for sustained bulk, weights and probe timeouts; renames | As strict: they follow design changes |
