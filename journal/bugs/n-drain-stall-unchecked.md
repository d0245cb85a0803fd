# Nothing checked a stall before a move to a draining relay

**Found by** an independent model's review, by reading.

**Cause.** The checker counted the recovery from the move to that relay, but excluded the flow from P3 and P4 from the relay's SIGTERM.

**Fix.** Both start at the move.

**Test.** `drain_excuses_no_exchange_before_the_move_to_that_relay` failed before. `rolling-restart-small`, `fault-small`, `fault-small-kills` and `upgrade` keep their required checks on three seeds.

**The fix was incomplete**, as a second independent model's review found. An exchange that *ended* in an excused period was dropped whole. A stall ends with the move, so the very exchange that had stalled was still unchecked.
The same held for any exchange that had stalled before a fault of any kind. A part of at least 1 s outside the excused periods now counts. Both that test and `slow_exchange_violates_p3_unless_a_fault_had_hit_its_own_stream` have such an exchange, and fail without this.

Cost: none for the daemon. One exchange's wait of under 1 s before a fault is still not judged.
