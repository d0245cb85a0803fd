# A successor of a former network made a node ignore a move

**Found by** an independent model's test: the relay kept the authority's old address and stayed unlisted (3 of 3 runs).

**Cause.** A change of network counts as an edit of all addresses, which overrides the successors up to the last saved serial. That serial was the former network's.

**Fix.** Only saved successors that follow from the configured authorities, or establish them, count.

**Test.** `successor_of_a_former_network_does_not_override_a_move` fails without the fix. The reproduction passes in 3 of 3 runs.
