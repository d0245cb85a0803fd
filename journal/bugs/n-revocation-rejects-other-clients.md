# During a revocation, the other keys were told that the service was not running

**Found by** an independent model's test of clients. With the host 250 ms away, 13 of 66 requests of a remaining key failed in the 1.8 s after a reload that removed another key.

**Cause.** The service closed its listening circuits at once, but the stores named the old gateways until the new ones had settled and the upload had arrived. Two fetches without news then counted as proof of a stop.

**Fix.** The old gateways keep listening until most stores have the new descriptor, for at most 30 s. The revoked key is rejected end to end meanwhile.
A minimum age for the visitor's verdict would only have guessed the host's delay, and would not have helped visitors of 0.4.

**Cost.** The revoked client can use up listening circuits for those seconds.

**Test.** `remaining_key_reaches_a_service_while_that_replaces_its_gateways`.
