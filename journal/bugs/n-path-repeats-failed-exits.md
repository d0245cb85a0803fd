# A path kept asking the same three failing exits

**Found by** an independent model's test of the clients. With three of six exits full of streams, 4 or 5 of 80 credentials got an error for every request. With three that block the port, 1 of 80 did.

**Cause.** A path learned about its exits only when a request succeeded elsewhere. A failed request left no trace, so the next began with the same three.

**Fix.** After such a failure the path prefers other exits to those that were full, and tries those last. Its requests for that port may also try a fourth exit, which the threat model allows a destination.
The first exit keeps its position. Our first version moved it too, and `destination_that_fails_at_every_exit_does_not_change_the_path` failed.
We rejected marking the three as lacking the port: one request to a closed port would then change the path's exit for every other host.

**Test.** `second_request_gets_past_three_full_or_blocked_exits` failed before. In one run of the script, two first requests failed, and all 20 later ones of those paths succeeded.

**Cost.** Repeated requests to a closed or silent port make one more attempt.

**Open.** Four exits that block a port give the same answers as a destination that refuses them, and a fifth draw would let a destination search for its own exit.
`destination_reaches_at_most_four_exits_of_a_path` forbids that, so `request_gets_past_four_exits_that_block_its_port` is expected to fail.
