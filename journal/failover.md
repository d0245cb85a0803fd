# Noticing a stall, and moving in one flight

## Problem

A paused or cut relay froze its streams for 3.9 s, because only a link's heartbeat timeout noticed it. The target was 300 ms
added on an 80 ms path, and 500 ms for bulk. [Standbys](standbys.md) covers the client's policy. Figures are from virtual time
on Linux 6.12, and from single runs unless a count is given.

Version 1, in real time on a 65 ms path, for comparison:

| Fault | Teardown, s | Next byte, s |
|---|---|---|
| Kill of guard / middle / exit | 0.04 / 0.02 / 0.04 | 0.39 / 0.37 / 0.44 |
| Pause or cut | 3.76 to 3.82 | 4.16 to 4.30 |
| One-way cut / one link / address change | 3.81 / 3.79 / 3.84 | 4.51 / 4.45 / 4.20 |
| Kill of a middle with 1,000 circuits | 0.04 | 0.59 |
| 2,439 random faults, 19,112 resumes | at most 4.05, but one of 5.98 | no wrong byte |

## Who notices

| Option | Verdict |
|---|---|
| Time the stream's `Acknowledge` | Not built. It means that the server's TCP has the data, so a distant or slow server would look like a fault |
| A receipt per circuit for every burst | Not built for bulk: one cell per 100 ms is 4% of a 1.2 Mbit/s download |
| Receipts for low-rate cells; for bulk, the receiver probes when cells stop | Chosen |
| Fast notices from relays | Not built: they need heartbeats every 100 ms on every link |

The timeout is the smoothed round trip, a margin of at least 50 ms, and the 25 ms that a receipt waits for an answer to share its cell:
155 ms. A far end asks for the move over the standby, which adds a round trip. That predicts the two modes that
`failover.toml` shows: a median of 158 ms added and a p99 of 247 to 273 ms (seven runs). One late sample is ignored, or a 2 s pause
would slow the detection of the next fault. Two stalls in a row show a slower path.

`Open` carries up to 4 KiB at once. Stream acknowledgements are lazy, so the client relates its offsets to the circuit's
receipts and resends only what those do not cover. A low-rate stream still takes 4 KiB of the old circuit's data, so a needless move delays nothing.

## Moving or sending on both circuits

Commit `c04bad9` also sends low-rate data over the standby, and `f43eb65` removes it. Medians of three seeds (two for moving under faults),
on 20 Mbit/s relays with 56 low-rate streams and 20 transfers:

| | Move | Both |
|---|---|---|
| Added by a fault, p50 / p99, ms | 160 / 254 | 3 / 86 |
| Idle p99 when all middles lose 1%, ms | 156 | 102 |
| Added p99 when one middle starts to lose 5%, ms | 46 | 15 |
| Goodput without a fault, Mbit/s | 31.5 | 28.5 |

Copies win on latency. They cost 9.5% of the goodput against a budget of 2%, make every standby a full circuit,
and show each message's timing to a second guard. Moving meets the target, so it stays alone.

## Bulk: six wrong versions

| Version | What happened | Change |
|---|---|---|
| Tolerate the longest recent gap | One gap of 0.5 s slowed detection to 1.2 s. A new download is fast and then slow, so `many-links` moved 607 times and chat gained 3 s | A circuit starts at 1.2 s and earns a shorter tolerance: three times its time-weighted mean gap |
| Time every probe | A probe behind its own slow upload tore down 20 of 20 uploads on `home-relay` | Such a probe is not timed; the receiver notices instead |
| Stop probing after a receipt | A source that waited for its window just before the fault was noticed only by a stall notice, after 1.2 s | Keep probing for 400 ms |
| Treat the first flight like other data | It is low-rate, so a moved upload lost its age. As a young flow it held 16 downloads at 7 kB/s for 3.5 s. We first blamed the scheduler's expedited bytes; without them nothing changed | The first flight does not count. Longest gap: 3.6 s before, 0.47 s after |
| Move on any stall | A transfer that moved to a dead standby and back waited behind its own stale cells. With one shared middle (`fault-short-cuts`): 200 download moves, gaps of 4.7 s | It moves only once the standby has answered: 10 moves, 2.3 s |
| Time a moved download's `Open` as low-rate | Its receipt shares a bulk cell with `Opened`. After a kill had doubled the other guard's load, the download left its new circuit and returned behind its own stale cells: gaps over 0.8 s in 15 of 32 runs, up to 1.5 s | A transfer brings the bulk tolerance to its new circuit. Recovery from a kill: at most 0.40 s in 77 runs |

An upload still moves on the far end's request alone, because a further round trip would exceed 500 ms. [Moving transfers](moving-transfers.md) has the later changes.

## Chains of faults

[Liveness](liveness.md) shows that heartbeats of 1.25 s cannot both tolerate a 2 s pause and end a chain within 5 s. A relay now warns the
ends when a heartbeat is overdue, and an end whose probe then goes unanswered tears down. Two warnings can be swallowed, so three intervals and
the pause must fit: 0.8 s, which is 56% more heartbeats. `fault-chain.toml` takes 3.5 s.

[Stall notices](stall-notices.md) covers their rate limit.

A cut of one direction lets one more heartbeat out, and a chain of three with such a cut took 5.8 s. Closing that needs half as many heartbeats again; not built.

## A line with four seconds of queue

Median exchange, as a multiple of plain TCP's. Other parts of the daemon changed between these runs, and one seed varied from 3 to 16.

| Cause | Change | After it |
|---|---|---|
| Link and probe timeouts | Longer by 16 times the round trip beyond 1.1 s | 7 |
| `TCP_USER_TIMEOUT` of 90 s apparently closed links that stayed in loss recovery | Our own write timeout | No link closed |
| Credit and the in-flight cap were sized for the minimum round trip | The smoothed one beyond 1.1 s | 4 to 6 |
| The guard took one client's queue for its own, and paced at 16 kB/s | In the rate controller | Below 2 |

The p99 still misses. We guessed that receipts, which double a chat's upstream cells, fill a congestion window of a few segments, and let them wait a second
longer for a message (`da26324`, removed in `ba08f1f`). We also tried `TCP_THIN_LINEAR_TIMEOUTS`. Added p99, median of ten seeds: 20 s as it is,
23 s with the longer wait, 33 s with both, and 8.1 s for plain TCP. The open timeout now grows with the round trip, like the others.

## Without a fault

Ten minutes of `failover-no-fault`, one run each. No client contacted a third guard.

| | Chat p99 without, with moves, ms | Goodput, Mbit/s | Moves |
|---|---|---|--:|
| Saturation | 114, 114 | 6.01, 5.97 | 0 |
| Jitter | Timed out, for an unknown reason; 316 | 5.50 with moves | 23 |
| Jitter, mean of two runs of 120 s | 299, 305 | 4.92, 5.37 | 12 |
| 1% loss | 474, 503 | 5.89, 5.66 | 1,650 |

Those runs capped the probe timeout's half round trip at 100 ms. In runs of 100 s with loss, p99 was 467 to 510 without moves, 445 to 513 with the cap, and 466 and 488
without it. The cap showed no gain and was removed.

In three real-time runs with two guards and two middles, the exit used 5.2 to 5.3 CPU-seconds on `saturated-path` both with and without probes and standbys, for 42.2 Mbit/s.
On `typing-1000` it used 6.7 to 7.5 with them and 7.0 to 7.6 without, for 36.1 and 36.2 Mbit/s.

A paused client whose monotonic clock a preloaded library stopped resumed its endpoint streams in 0.36 s after 10 minutes, and 0.44 s after 8 hours.

## An idle client

The data path woke ten times a second. It now sleeps until a link's next deadline, and sends its heartbeats early when a guard's heartbeat wakes it anyway:
2.7 wake-ups a second. Rounding in the maintenance timer had also stretched a relay's heartbeat interval close to the warning threshold, and stray probes kept waking the client.

## What still misses

[Moving transfers](moving-transfers.md) and [stall notices](stall-notices.md) list their own remainders.

| Miss | Reproduction | Cause |
|---|---|---|
| The worst push gains up to 353 ms | The promise check | The request, the `Open` and the data each cross the path once. Untried: send the data with the request |
| Slow downloads on 400 to 500 ms paths wait 1.4 s at p99 | 640 relays | They move 0.9 to 1.4 s after their last byte, and the move takes a round trip |
| A p99 of 2.4 times plain TCP's | `bloated-client-line` | Suspected: all streams wait for one link's loss recovery |
| Two opens failed in one of five runs | `fault-random-moves` | Not traced |
| An abandoned open can still stay at its first exit for 15 minutes | One stream in about 145 runs of the promise check | An exit drops a stream after 60 s if it has no data and no receipt covered its `Opened`. But a client that has just moved the open still sends that receipt |
| An upload that shared a slow circuit with a new download stopped for 1.6 s | The promise check | Suspected: its stream credit waits behind the download until they are separated |

A reset just after an exit's restart (findings 13 and 21) is correct: the early data had gone toward the old process. A handshake reply that a fault delays has the same
effect, because it makes the data look older than the process. A scripted case confirmed that. It needs three faults within seconds, so we left it.
