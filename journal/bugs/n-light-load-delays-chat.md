# Two fixes delay chat at slow, lightly loaded exits (open)

**Found by** two independent models' tests of those fixes. We keep both, because the old bugs were worse, and have tried no repair.

| Fix | Trigger | Chat, before and after | Cause, by reading | The old bug |
|---|---|---|---|---|
| da695e8 | 80 kB/s of low-rate uploads at an unmeasured exit of 2 Mbit/s | At most 57 ms; 260 to 570 ms (10 runs each) | The uplink test pads at the pacer's rate, which bursts have raised to several times the line's | [Chat took up to 41 s](n-saturated-relay-admits-circuits.md) |
| f5685c6 | Three fetches of 14 kB at an idle exit of 1.5 Mbit/s | p99 17 to 37 ms; 67 to 73 ms (3 runs each) | Three first flights are admitted together | [Replies were cut](f10-early-close-reply.md) |

**Test.** `light-load` and its case `fetches` are expected failures. In six runs each, they add 68 to 170 ms and, at 1 Mbit/s, 380 to 400 ms. We did not run them on the older code.

The same padding can fall into a scenario's idle phase. In `symmetric-50` it raised the baseline of P3 by 10 to 16 ms, so that check is looser by as much.
