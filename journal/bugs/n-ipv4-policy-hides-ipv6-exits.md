# Exits with `reject [::]/0:*` hid those with IPv6

**Found by** an independent model's test of the clients and connectors.

**How it showed.** Two of eight exits had IPv6, and the others rejected it by policy. Of 100 requests for an IPv6-only name, 29 and 39 got a policy error.

**Cause.** The exit applied its policy first. So the client never learned that the name needs IPv6, and drew its other two exits blindly.

**Fix.** An exit whose policy rejects all of IPv6 for that port answers `Ipv6Unavailable` for such a name.

**Test.** `a_policy_against_all_of_ipv6_tells_the_client_that_a_name_needs_ipv6` fails without the fix. The script now has 0 failures in 100.

**Cost.** If no exit allows IPv6, such a name is reported as unreachable, as it is when none has a route.
