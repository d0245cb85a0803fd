# After a relay's pause, a message of 25 kB waited 1.3 s

**Found by** an independent model's test, on an idle network with circuits of 33 s.

**Cause.** Near bulk, a probe's timeout starts only after the tolerated gap. That begins at 1.2 s and falls with the time spent receiving bulk, so short bursts hardly lower it, and a sender's never falls.

**Fix.** A probe that has none of its end's bulk before it, at an end that receives none, is postponed by at most 0.55 s. For 1.5 s after its first probe or a transfer's move, a circuit keeps the whole tolerance,
for the reasons in [failover](../failover.md#bulk-six-wrong-versions). Gaps: 1.24 to 1.28 s before (one run), and at most 0.63 s after (three runs, 15 streams).

**Cost.** None that we could measure. Moves without a fault, in virtual time on Linux 6.12, with 120 s of load:

| Scenario | Seeds | Before | After |
|---|--:|--:|--:|
| `failover-no-fault` | 3 | 0 to 3 | 0 to 3 |
| `failover-no-fault:loss` | 10 | 298 to 341 | 272 to 381 |
| `false-teardown` | 3 | 119 to 130 | 106 to 130 |
| Bursts of 25 to 40 kB in both directions on saturated relays of 2 Mbit/s, 50 s | 3 | 28 to 55 | 35 to 57 |
| The same behind client uplinks of 512 kbit/s | 3 | 101 to 104 | 101 to 120 |

No run had a false teardown. In the 13 runs with 1% loss, a download's gap exceeded 1 s once before and three times after (at most 1.21 and 1.28 s). So few runs cannot tell that from chance.
`false-teardown` missed a check of P5 in every run of both versions.

**Test.** `sender_of_periodic_bursts_notices_the_loss_of_one_within_a_second` failed before, with 1,355 ms.

## A fault within a burst

If the burst's first receipt has returned, only the receiver can notice, and it still waited 1.2 s. To it the circuit looks like a download that starts fast and then gets a saturated relay's share.
A shorter initial tolerance was the first of the six wrong versions: 607 moves in `many-links`, and 3 s more for chat.

**Fix.** Those were new circuits. A burst that begins on an established one now has the limit of 0.55 s at its receiver too. `loss_during_a_short_burst_is_noticed_within_a_second` was expected to fail, and passes.
[Silent relays](../silent-relays.md#cost) has the moves without a fault, which were measured with this change.
