# A path kept asking the same three failing exits

**Found by** an independent model's test of the clients. With three of six exits full of streams, 4 or 5 of 80 credentials got an error for every request. With three that block the port, 1 of 80 did.

**Cause.** A path learned about its exits only when a request succeeded elsewhere. A failed request left no trace, so the next began with the same three.

**Fix.** After such a failure the path prefers other exits to those that were full, and tries those last. Its requests for that port may also try a fourth exit, which the threat model allows a destination.
The first exit keeps its position. Our first version moved it too, and `destination_that_fails_at_every_exit_does_not_change_the_path` failed.
We rejected marking the three as lacking the port: one request to a closed port would then change the path's exit for every other host.

**Test.** `second_request_gets_past_three_full_or_blocked_exits` failed before. In one run of the script, two first requests failed, and all 20 later ones of those paths succeeded.

**Cost.** Repeated requests to a closed or silent port make one more attempt.

## Open: no fix keeps the bound on a destination's exits

A destination may make a path use at most four exits, or it could search for its own. Compare two networks:

1. The firewalls of the path's first four exits block the port, and the destination is honest.
2. No exit blocks it. The destination answers those four source addresses with the same resets, ICMP errors or silence.

The exits receive the same packets, so they report the same, and the client must act alike in both. To serve the request in the first, it must try a fifth exit, which breaks the bound in the second.
Other requests do not separate the two: a web page chooses the hosts and the port, and can pick a port that nothing else uses. An exit's test against a third host does not either, since almost no host answers on such a port.
A larger bound only changes the number of exits for which this holds.

So the path's expiry is the only remedy, and new credentials are the user's. `request_gets_past_four_exits_that_block_its_port` is the first network, and is expected to fail. `destination_reaches_at_most_four_exits_of_a_path` is the second.
