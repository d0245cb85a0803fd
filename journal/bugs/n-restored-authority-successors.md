# Authorities with only the newest network file

Found by an independent model's test of the operator's tools.

Both were leads from reading, and are reproduced by the tests.

**How it showed.** An authority with an empty disk could not inform a node that had missed two successors. One that was replaced two successors ago did not start with the newest file.

**Cause.** Nodes download only the successors after their own. The check of the identity read only the file.

**Fix.** After catching up, an authority asks its peers and 16 relays for their chains (`GetSuccessors`), and passes on the signed ones that lead to its own successor.
It does not merge them into its saved chain: anybody can invent predecessors, and a false chain would displace the true one. The check accepts a predecessor of any saved successor.

**Tests.** `successors::authority_with_an_empty_disk_recovers_earlier_successors_from_a_relay`, `recovered_successors_must_be_signed_and_lead_to_the_present_authorities`,
`authority_that_was_replaced_two_successors_ago_starts_with_the_newest_file`.
