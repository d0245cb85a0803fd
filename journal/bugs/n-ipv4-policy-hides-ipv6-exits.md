# Exits with `reject [::]/0:*` hid those with IPv6

**Found by** an independent model's test of the clients and connectors.

**How it showed.** Two of eight exits had IPv6, and the others rejected it by policy. Of 100 requests for an IPv6-only name, 29 and 39 got a policy error.

**Cause.** The exit applied its policy first. So the client never learned that the name needs IPv6, and drew its other two exits blindly.

**Fix.** An exit whose policy rejects all of IPv6 for that port answers `Ipv6NotPermitted` for such a name.
Our first fix reused `Ipv6Unavailable`. Another model's test showed that the application then got "unreachable" where every policy rejects IPv6, 10 of 10 times.

**Test.** `a_policy_against_all_of_ipv6_tells_the_client_that_a_name_needs_ipv6` fails without the fix. The script now has 0 failures in 100.

**Cost.** One more reason in the protocol.
