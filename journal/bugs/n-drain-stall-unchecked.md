# Nothing checked a stall before a move to a draining relay

**Found by** an independent model's review, by reading.

**Cause.** The checker counted the recovery from the move to that relay, but excluded the flow from P3 and P4 from the relay's SIGTERM.

**Fix.** Both start at the move.

**Test.** `drain_excuses_no_exchange_before_the_move_to_that_relay` failed before. `rolling-restart-small`, `fault-small`, `fault-small-kills` and `upgrade` keep their required checks on three seeds.
