# Admitting a burst that fits

## Problem

In `chat-crowd`, 300 sessions start within 0.1 s at a middle of 20 Mbit/s that downloads saturate. They need under half of its uplink.
The [pace of starts](crowds.md) served the last after 3.5 to 7.5 s, and in some runs failed 28 to 43 of them (K67). Three rules did that:

1. The pace followed the uplink's use, which bulk keeps at 100%.
2. After a second of waiting, the limit on low-rate traffic fell from 70 to 50%, and after 4 s to 28%.
3. The builds of the admitted circuits raised the measured load, and the relay then gave a final `interactive_load`.

The second rule also lay below the 52% that [one client](bugs/k09-client-fills-small-hop.md) may take. Any burst beside such a client became a crowd, and locked everybody out.

## What the pace protects

The earlier traces had the answer: nearly all of a crowd's delay was in the FIFO of the *downlink*. On the uplink, a new circuit's first cells rank with the floor, behind admitted chat and ahead of bulk.
With the pace switched off for an unshaped downlink, 300 starts added 3 ms to admitted chat.

So the pace now follows the faster direction, as long as the starting circuits *fit*: the low-rate load before them, plus 5 kB/s for each, stays within 70% of the uplink. That test also replaces the limit of 50%.
The downlink's rate is that of the relay's test. The downlink's controller never learns of more than the uplink can forward.

Virtual time on Linux 6.12. `admitted` adds 20 earlier chats, and `excess` a second burst of 900.

| Variant | Case | Slowest exchange of the burst, s | Admitted chat gains, ms |
|---|---|--:|--:|
| Before | `admitted`, with 3 s of warm-up | 3.5 | Not comparable, see below |
| Fits with 3,584 bytes/s, added to the present load | `admitted:spread` | 1.08, 0.90 | 44, 5 |
| | `admitted:excess` | 0.63, 0.61 | 169, 218 |
| **5 kB/s, added to the load before the starts** | `admitted:spread` | 0.25, 0.24 | 41, 5 |
| | `admitted:excess` | 0.63, 0.61 | 52, 77 |

The present load already includes the builds, so the first version counted each start twice, and stopped at 249 of 300.
With all 300 in 0.1 s, the line itself is the limit: the same burst takes 0.78 s without any download.

A wrong lead: with the scenario's fixed interval, admitted chat gained 150 to 190 ms before and after. That was not the burst, but each later second, in which 300 exchanges fell into the same 0.1 s. The cases use random intervals.

## A full downlink

There the pace has to stay. A steeper one serves the burst, but delays admitted chat. The fix for that is to make bulk yield *before* the new cells arrive:
each admitted start reserves 10 kB in the downlink's division. Only the increase of those reservations counts, or a steady rate of starts would be subtracted twice.

The first two columns are `chat-crowd:admitted:symmetric`, and the last two `transient-faults:crowd` with 10 to 22 s of load. One or two seeds each; the p99 of the crowd's 170 exchanges is noisy.

| Increase per second; reservation | Slowest exchange, s | Chat gains, ms | Crowd: chat gains, ms | Refusal p99, ms |
|---|--:|--:|--:|--:|
| 2%; none | 4.5, 5.8, and 24 streams failed in a third run | 51, 43, 35 | 92 | 58 |
| 6%; none | 2.2, 2.2 | 83, 84 | 217, 180 | 111, 93 |
| 12%; none | 0.84, 0.86 | 111, 108 | 486, 375 | 235, 233 |
| 2%; every start | 3.7 | 39 | 24 | 19 |
| 6%; every start | 2.7 | 47 | 183 | 96 |
| 10%; every start | 1.6 | 74 | 720 | 211 |
| 2%, and three times the previous second's starts; every start | 3.4, 3.5 | 28, 24 | 24, 69 | 19, 49 |
| The same with 6 kB | 3.7, 3.5 | 43, 37 | 87, 72 | 46, 43 |
| **2%; only the increase** | 4.7, 4.5 | 8, 58 | 51, 42 | 32, 20 |
| That, and twice the previous second's starts | 3.9 | 68 | 62 | 24 |

Reserving every start halved the downloads during the burst, from 9.6 to 5.2 Mbit/s; with only the increase they keep 9.0. The reservation cut the burst's refusal p99 from 21 to 33 ms to 3 to 5.
The last three rows also have the later changes to the estimators and the pacer.

**Still open.** Behind a full symmetric line, the last of 300 sessions waits 4.5 s, which is close to the time after which a burst counts as a crowd and fails.
The first admissions of a burst that fits and of a crowd look alike, and every pace that served the former within a second broke P3 in both.

## Costs

- A burst that fits displaces bulk: the downloads' longest gap in `chat-crowd` rose from 0.26 to 0.55 s.
- A second burst that does not fit takes the remaining room at once, and adds 50 to 80 ms for about a second.
- A downlink that has slowed since its test, behind an uplink that has not, gets no pace.

## An even ramp

With 8 s of bulk before the burst instead of 5, the relay's slow meter of its load had converged, and the burst became a crowd: 376 exchanges failed. A trace showed no queue at all while the sessions waited.
The increase of 2% applied once a second, in one step, although bulk yields to a reservation within 0.2 s.

Now the limit rises evenly from shortly after a burst's first refusal, for as long as the burst fits. The table has that longer case, with one to three seeds.

| Share of the capacity per second; other changes | Slowest exchange, s | Chat gains, ms |
|---|--:|--:|
| None | Failed | 10 |
| 18%, and bulk yields 0.15 s of the line at the first refusal | 3.8 | 32 |
| 30% | 3.7 | 18 |
| 30%; an admission cancels one refusal toward a crowd; clients reset their backoff | 4.2, 2.8, 3.9 | 11, 11, 7 |
| 50%, the same | 3.0, 3.0, 3.0 | 14, 30, 39 |
| 50%, without the clients' change | 3.0, 2.3, 3.3 | 14, 48, 28 |
| 80% | 3.7, 2.7, 3.6 | 73, 51, 98 |
| 30%; leases expire by the latest limit | 2.5, 1.8, 1.7 | 11, 8, 6 |
| 45%, the same | 2.4, 1.5, 2.4 | 31, 23, 27 |
| That, and bulk yields at the first refusal | 2.4, 2.4, 2.5 | 33, 30, 33 |

We had blamed the clients' backoff for the tail. But nine tenths of the burst started within a second, and the rest waited for leases: the first 13 were spaced over a whole second by the limit of their time, and all later ones expired behind them.
We kept 35% and the credit for admissions, but neither the early reservation nor the clients' change. Three fresh seeds then gave 1.7, 2.6 and 2.7 s, and chat gained 7, 32 and 14 ms.

The scenario's target of 1 s is still missed. At the 10 kB that a start reserves, 300 take 1.2 s of this line.
