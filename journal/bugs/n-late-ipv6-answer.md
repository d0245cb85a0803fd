# A late AAAA answer reset the sessions of a running endpoint

**Found by** an independent model's test of the clients and connectors.

**How it showed.** An endpoint listened on its name's IPv6 address, and the IPv4 address refused. With the AAAA answer 400 ms late, restarting the exits in turn reset 20 of 20 sessions. Ordinary servers gave a false "connection refused", 40 of 40 times.

**Cause.** A lookup waits 250 ms for the AAAA answer, since some servers never send one. The A records then passed for all addresses, so [the rule that every address must refuse](f15-refusal-as-proof-of-death.md) was met by half of them.

**Fix.** After an incomplete answer, the exit asks for the AAAA records again while it connects, and starts over with both families if they come first (`exit/late_addresses.rs`). It reports an endpoint as absent only if both queries were answered.
We rejected two simpler designs on paper. Always waiting adds 5 s to every lookup at a server that drops AAAA queries. Asking only after a failure is too late if the IPv4 address is silent.

**Tests.** `late_ipv6_address_is_tried_if_the_ipv4_address_refuses_or_is_silent` and `refusal_covers_all_addresses_only_if_both_queries_are_answered` fail without the fix.

**After.** 0 of 10 sessions reset, and 0 of 20 false refusals.

**A regression.** Another model's test made every AAAA query fail, and a killed endpoint's 10 sessions then hung. We had accepted that as a cost, wrongly. An exit now remembers where it has reached
each endpoint, and a refusal there counts even if the answer is incomplete. They are reset within a second again. Test: `killed_endpoint_resets_its_sessions_although_aaaa_queries_fail`.

**Cost.** At a name server that drops AAAA queries, a refusal takes 5 s longer at each exit: 15.8 s instead of 0.8 with three such exits.
