# Transfers that waited for their own circuits were reset after a relay fault

**Found by** an independent model's test of the core: 40 downloads with equal credentials, guards with `max_circuits = 10`, and one restart of a middle. 20 downloads were reset after 55 s, beside working circuits to their exit.

**Cause.** A transfer joins its own group after 3 s, and stays on the shared circuit until that group has one. Meanwhile it had no standby, and after a fault it waited only for a circuit that the guards refused.
Its former group had no streams left, and was removed at a stall.

**Fix.** A stream whose group has never had a circuit follows the shared circuit's moves. It, or one whose rebuild meets an obstacle, may also take any sound primary of its path to the same far end, preferably of its own class (`pool/fallback.rs`). Its group keeps building.

**Not built.** Cancelling the separation at the first refusal would leave the transfer beside chat for good, and would not help one that had had its own circuit. A fallback at every rebuild would move each stream twice in an ordinary fault.

**Tests.** `transfers_without_a_circuit_of_their_own_follow_the_shared_one_to_its_standby` and `transfer_whose_new_circuit_is_refused_resumes_on_another_of_its_path` failed before. The reproduction script now resets 0 of 40.

**Cost.** While relays refuse circuits, a transfer can share one with chat of the same credentials.
