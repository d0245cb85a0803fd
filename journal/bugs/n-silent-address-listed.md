# Two relays got a silent address listed

Found by an independent model's test of the preceding fixes. It was a regression of [the fix for an authority's failed IP version](n-reachability-tests.md).

**How it showed.** Two dual-stack relays advertised an IPv4 address that dropped every packet. One was listed with it, although four other relays passed over IPv4. Anybody could so list a third party's address.

**Cause.** Two silences in a row marked the IP version as down, and tests that time out together are always in a row.

**Fix.** While a remote relay passes over that version, a silence is evidence only from an address that has answered before, and a relay that is not listed yet must answer at both addresses.
The second rule keeps two relays from answering once, falling silent, and so admitting a third.

**Test.** `silent_address_of_a_new_relay_fails_until_its_ip_version_fails_for_all` fails without the fix.

**After.** The reproduction script and its control pass.

**Cost.** After one IP version has failed, an authority admits no new dual-stack relay until it has retested the others, for up to 38 minutes in a large network (calculated).
