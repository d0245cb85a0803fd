# A refused move released a slot that was kept for moves

**Found by** a review of the code.

**Cause.** A guard or middle keeps the slots of lost circuits for moves. It marked one as used when the move passed `max_circuits`, before the client's share and the handshake backlog were checked.
Each refused retry thus handed one kept slot to new users.

**Fix.** A slot is used only once the move is admitted. The same holds for a standby's activation.

**Test.** `refused_move_does_not_release_the_slot_of_a_lost_circuit`.
