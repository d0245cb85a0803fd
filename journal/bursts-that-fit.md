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
