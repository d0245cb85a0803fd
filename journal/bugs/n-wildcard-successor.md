# A successor with the address 0.0.0.0 cut its nodes off

**Found by** an independent model's test (3 of 3 runs). Nodes that adopted it could not download the corrected successor either.

**Cause.** A draft was checked only for port 0 and shared addresses.

**Fix.** `network sign` rejects wildcard and multicast addresses. It rejects private ones unless the network is a testing network or already has such an authority.
A node's own files get a warning instead, since 0.0.0.0 works on the authority's host, and 0.2.0 accepted it. Adoption is unchanged, because nodes that disagreed on it would split the network.

**Test.** `draft_with_an_unreachable_address_is_not_signed` fails without the fix. The reproduction passes in 3 of 3 runs.
