# Two slow clients made an idle guard refuse others, and still delay them

**Found by** an independent model's test of [a fix that made it worse](n-slowed-relay-keeps-estimate.md). It is older than that fix.

**How it showed.** In `slow-clients`, two clients fill their downlinks of 1 Mbit/s through a guard of 100 Mbit/s. The guard refused up to 18 of a third client's 20 streams, and delayed its chat.

**Cause.** A queue on two links counted as the uplink's. Its rate then bounded `interactive_load`, and the pacer held the third client's chat among the slow clients' low-rate flows.

**Fix.** A FIFO in the uplink delays writes to relays as much as the adjacent writes to clients. If at most eight clients have 90% of a queue's delay, it counts for admission only once such writes have confirmed it.
Pacing is as before. Nodes without clients are not affected.

**First attempt.** It used the existing samples, and found no evidence in two of five runs. Writes are timed every 2 kB, so beside downloads the small ones to relays had too few samples for up to 13 s.
After such a queue, one is now timed every 50 ms. Comparing departure times also failed: at 2 Mbit/s, the queue is shorter than the gap between samples, so a real FIFO was not confirmed in a simulation.

| `slow-clients`, virtual time | Runs | With failed streams | Chat's added p99, ms | Longest gap, s |
|---|--:|--:|--:|--:|
| Before, Linux 6.1 | 5 | 4 | 96-257 | 0.67-1.32 |
| With the part that we undid, both kernels | 22 | 0 | 1-18 | 0.78-1.16 |
| **As kept**, both kernels | 16 | 0 | 6-224 | 0.81-1.71 |

**A part that we undid** (f21692c). Once writes to relays had refuted a FIFO, low-rate flows and the floor could use twice the estimate. But a queue per flow refutes it too.
An independent model's test filled a guard's 4 Mbit/s behind CAKE with downloads and bursts: chat gained 116 to 213 ms, against 55 to 89 before (once 237). That is plain use. Without this part, it gained 62 to 94 ms on three of those seeds.
That scenario varies widely. Five other seeds gave a median of 148 ms against 71 before. In 15 more, chat's p99 had a median of 164 ms (116-332) against 140 (109-272), and 153 without the added samples. So a smaller cost may remain.

**Tests.** `few_slow_clients_do_not_limit_admission` fails without the fix, and `few_clients_that_fill_the_uplink_measure_it` guards the other side. The scenario must pass without a failed stream.

**Cost.** Behind fq_codel, a quiet link has no delay although the uplink is full. A guard with up to eight busy clients may then lack a capacity, as one with a single client did before.
With 30 chats of three clients through such a guard of 2 Mbit/s, the first version admitted 19 to 22 instead of 18 to 20 (five runs each). Chat took seconds with both.

**Open.** More than eight links whose downlinks fill together still count as the uplink, even from one address. Without that bound, every guard behind fq_codel would lose this evidence of its capacity.
`many_clients_whose_downlinks_fill_together_do_not_limit_admission` is expected to fail. The downlink's rule, a witness of at least the same rate, would not help: a guard's links to relays carry little during downloads.
By reading, two slow relays can mislead a middle in the same way.

The pacer still holds other clients' chat, so the scenario's P3 and P4 stay expected failures. Exempting only the undelayed links from it is untried.

## Replaced

[One classifier](../bottleneck-classifier.md) now covers links to relays too, and keeps the pacer at the line's known rate. The bound of eight links remains, and is in the threat model.

Raising the bound to 64 links was tried. `many_clients_whose_downlinks_fill_together_do_not_limit_admission` still failed, and `one_link_that_hides_its_delay_outvotes_neither_many_links_nor_quiet_ones` broke.
Only more traffic on an undelayed link can tell the two cases apart. [Such padding](../slowed-lines.md) made chat collapse on a line that had really slowed, so it was not kept.

## A dozen clients, on real daemons

`slow-clients:dozen` shows the open case with plain use. The guard of 100 Mbit/s takes the sum of twelve downlinks, 2.0 to 2.3 MB/s, for its saturated rate, and refuses a third client with `interactive_load`.
We tried padding toward relays for 3 s after each such refusal. Virtual time on Linux 6.12.

| Variant | Runs in which that client's streams failed | Chat's median in `gradual-chat:slowed`, ms; 45 without a collapse |
|---|--:|---|
| No padding | 2 of 2 | |
| Padding | 4 of 4 | |
| Padding that a waiting low-rate cell does not pause | 1 of 3 | 217, 113, 195 |

The first padding changed nothing, presumably because the slow clients' cells always wait, and so pause it. The second refutes the false rate, but floods a FIFO that has really slowed, and was not kept.
The next step is to pad only over links that bypass the queue, which no link does behind a FIFO. Behind fq_codel, that padding has a queue of its own.
