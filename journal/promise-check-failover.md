# Independent check of the promises, with failover

The check is by a model that did not write the code. It ran on f3b0a48, and with new seeds on f43eb65. Later commits have had no full check.

No run skipped, repeated or altered a byte, gave a false end of file, or ran a request twice.
The second pass found a panic and a busy loop, and several timing targets are missed.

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
