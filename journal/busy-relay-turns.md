# Turns among 2,000 downloads

**Problem.** `busy-middle:symmetric` added 5 to 7 ms at 0.2.0, and 19 to 46 ms at 0.3.0. On uplinks alone, its Jain index was 0.57 to 0.75.

**Cause.** A prototype timestamped each chat exchange at every step. The slowest 2% spent 40 ms in the relay's *downlink*, and under 2 ms in its queues.

1. The quantum divides the whole uplink, of which bulk gets 70%, and a flow may take two quanta at once. So a flow often waits longer than the floor's 327 ms.
2. The floor then gives it one cell. [The surplus rule](bulk-weights.md#resets-and-credit-behind-a-download) took that small turn for a collapse of the flow's rate.
3. The flow's queue drained at no cost in virtual time, it starved, and its window grew again. That happened 1,339 times a second, to 42% of the bulk bytes.
4. The input swung between 480 and 1,020 Mbit/s, and each peak queued 20 ms that an exchange crosses twice.

## Three changes

| Change | Mechanism | The prototype's form, and why it differs |
|---|---|---|
| Surplus | A window remembers its largest recent turn. What such a turn adds to the queue is no surplus | No surplus under 256 KiB among 200 flows. The count was per worker, and on a slow line 200 flows do collapse |
| Batch | A write to a link may take 0.3 ms of the rate, even if the bucket has just refilled | The same. At 1 Gbit/s a cell's tokens return in 16 µs, so 25 to 51% of bulk writes had one cell |
| Floor | Its interval also grows, up to the same 450 ms, when it would need over 4,000 writes a second | 450 ms below an equal share of 100 kB/s, which would also have changed 50 Mbit/s lines |

With turns of one cell, below 55 Mbit/s and below 1,000 flows, each rule respectively gives what it gave before.

Each row below adds one change to the row above. Four runs at a time shared a 32-core AMD EPYC guest, which raises the CPU time, and the relay's worker was nearly saturated.
The columns are two runs of `busy-middle:symmetric`, then `busy-guard:symmetric`, then `busy-middle`. The floor had the prototype's form, which is equal at this size.

| | Added p99, ms | Jain | Writes, 1,000/s | CPU, ns per byte |
|---|---|---|---|---|
| Before | 45, 40, 31, 1 | 0.95, 0.91, 0.94, **0.75** | 21.1, 20.5, 20.8, 20.9 | 9.1, 10.1, 7.8, 8.2 |
| Surplus | 9, 2, 3, 9 | 0.98, 0.99, 0.99, 0.98 | 21.9, 22.7, 22.3, 20.2 | 9.4, 9.7, 8.6, 7.4 |
| Batch | 20, 11 | 0.99, 0.98 | 17.6, 17.4 | 8.8, 9.3 |
| Floor | 9, 8, 7, 7 | 1.00, 1.00, 0.99, 0.98 | 16.0, 15.7, 15.5, 17.2 | 8.5, 8.7, 7.4, 7.2 |

The surplus rule explains the delay and the unfairness. The other two save a quarter of the writes, and may cost a few milliseconds: a larger turn leaves less of its
socket's congestion window to chat. The longest gap was 0.42 to 0.75 s in all of these runs.

## Not kept

| Tried | Result |
|---|---|
| A flow that shares a write is topped up to one quantum of lead, instead of taking a second quantum | Jain 1.00 and 15,200 to 15,600 writes, against 0.98 to 1.00 and 15,500 to 17,200. Too little for a rule that also changes slow lines |
| With that, rounds of 310 ms instead of 250 | *More* writes, 17,800: the round then outlasts the floor's interval |
| Rounds of 140 ms, to keep congestion windows open | 17,000 writes, and 29 and 43 ms added |
| A longest tick of 1 ms instead of 2 | 12 and 51 ms added, and no less CPU time |
| Pacing credit grants at the downlink's limit (prototype) | 9 to 27 ms added in four variants |
| A first form of the surplus rule: no surplus below the initial window plus three turns | It gave the figures above, but ended surpluses under 32 KiB, which slow circuits need. A unit test caught that |

**Slow lines.** The second form remembered the turns of fast flows too, and so left a part of a real surplus queued. In virtual time, the reset of `download-then-reset` took
1.4, 3.2 and 5.6 s, against 0.8 to 2.0 s before (six seeds). A window now forgets its turns while it gets several per round trip, and the reset takes 0.8 to 1.6 s (six seeds).
`cancellation` kept its targets even with the second form.
