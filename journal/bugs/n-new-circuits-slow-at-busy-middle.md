# New circuits are slower at a busy middle than with 0.4.0 (open)

**Found by** alternating runs of `busy-middle:symmetric` with 10 s of load, in real time on 32 idle cores.

| | 0.4.0 | `2b0e400f` |
|---|---|---|
| Added p99 of the workload `new`, ms | 33, 91, 36 | **254, 137, 253** |
| Added p99 of chat, ms | 21, 34, 18 | 15, 17, 17 |
| Gbit per CPU-second | 1.21, 1.12, 1.24 | 1.25, 1.22, 1.31 |
| Downloads, Mbit/s | 745, 739, 756 | 744, 753, 750 |

The same runs show that an earlier suspicion, of more CPU time per cell, was noise.

**Cause.** Not traced. A quarter of a second looks like one repeated attempt, so the first suspects are the changes to the [pace of starts](../crowds.md) and to the client's stall timeouts.

**Test.** The scenario measures it, but has no bound on it.

Cost: nothing has been changed.
