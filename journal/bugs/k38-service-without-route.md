# A service had no route although most relays ran

**Found by** an independent model's test of hidden services. Five gateways and three vanguards left one at a time, and the service was unreachable with 19 of 27 relays running.

**Cause.** A route pairs the vanguard and the gateway with the same index. Each layer has its own budget of replacements, beyond which it keeps two members listed, at any indexes.

**Fix.** While the service has fewer than two routes, a gateway without a vanguard takes another one's, preferably an idle one. An excluded guard no longer keeps its group either.

**Rejected.** Exempting a layer from its budget until two *routes* exist also works, but gives an attacker further draws, which is what the budgets prevent.

**Test.** `service_has_two_routes_although_its_listed_vanguards_and_gateways_have_different_indexes` timed out before. The case passes.

**Cost.** That gateway learns a second vanguard, as it would after a replacement, and a vanguard of the other group learns the second guard.
