# A fault soon after a transfer's return stalled it for over a second

**Found by** `fault-small-kills`, whose recovery from a kill took 1.39 s on seed 1, and by `failover`.

**Cause.** The history showed an upload that had returned to its home route 1.7 s before the kill. Its former circuit was now the standby, and still held 450 kB of its old cells. The move back waited behind them.

**Fix.** Once the far end has confirmed a transfer's voluntary move, a new standby replaces the former circuit, and that is closed with its cells. The window is now about three round trips.

**What the first version broke.** In `failover`, uploads then moved after 0.86 s instead of 0.35. The former circuit's `Protect` had waited behind its cells, and so reached the far end after that of its successor.
The far end kept only the latest claim, and had none when that circuit closed. A paused middle does the same to a standby that is replaced as silent, which had cost pushed messages 0.8 s before.
A far end now keeps three claims, and sends its request over each.

**Tests.** `circuit_that_a_transfer_has_left_with_its_cells_is_replaced_after_the_confirmation` and `late_claim_of_a_former_standby_does_not_displace_the_present_one`.

Cost: one build for each return of a transfer.
