# A request that was pending at its client's revocation got "connection refused"

**Found by** an independent model's test of the clients, 10 of 10 times.

**Cause.** A reload of `authorized_clients` reset every stream with `ConnectionReset`, which before an open counts as the destination's refusal.

**Fix.** The reason is `NotPermitted`. The data path turns that into a reset once the stream has its socket, since a failure reply promises that no byte was delivered. Only it can tell without a race.

**Test.** `a_request_that_is_pending_at_its_revocation_is_not_permitted` failed before. The script gives reply 2, 5 of 5 times. **Cost.** None.
