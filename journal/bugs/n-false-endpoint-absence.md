# A running endpoint was reported as absent

**Found by** an independent model's test of the clients. If 2 of 8 exits could not reach an endpoint, 8 of 96 simultaneous requests failed with "not running". A second lead came from its reading of the code.

| Cause | Fix |
|---|---|
| Three reports sufficed for a request, also from the same exits. Those answer before a working exit has finished its handshake | It takes three exits while no other is still trying, or 2 s of reports without a success |
| Reports with different causes confirmed each other. One exit's firewall and another's policy reset open sessions | Only refused connections confirm and verify a refused connection |

**Tests.** `simultaneous_requests_for_an_endpoint_survive_the_faster_refusals_of_some_exits` and `one_refused_connection_and_a_policy_rejection_reset_no_stream` failed before.
The reproduction script now fails 0 of 96. The second cause was shown only in the pool's model.

**Cost.** With fewer than three exits, or with many, a request for a stopped endpoint can take 2 s to fail.
