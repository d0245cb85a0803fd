# Streams that waited for a new circuit overfilled their old one

**Found by** an independent model's reading of the pool, as a suspicion. We confirmed it in the pool's model, not on real processes.

**Cause.** A stream that leaves its group stays on the old circuit until the new group has one, but stopped counting toward the old group's 128 streams. While relays refused new circuits, the old circuit
took ever more streams, beyond the 256 that the data path allows.

**Fix.** The pool counts the streams on each circuit, and a group takes a new one only below 128.

**Test.** `streams_that_wait_for_another_circuit_count_toward_the_limit_of_their_old_one` failed with 30 of 30 seeds before.

**Cost.** While relays are full, the 129th such stream is refused.
