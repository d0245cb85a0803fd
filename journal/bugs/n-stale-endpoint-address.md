# Sessions paused for minutes after an endpoint's DNS name changed its address

**Found by** an independent model's test, with [the resets that it caused](n-closed-port-timeout.md). Without those, and with a TTL of 2 s and three exits, five runs resumed after 3, 127, 166, 192 and 259 s.

**Cause.** An exit keeps even a short-lived answer for 1 to 9 minutes, so that a client cannot tell when another one asked. Endpoints' names share that cache.

**Rejected on paper.** Evicting a name after a failed connection would let any client evict any name, and then watch for its next use.
A cache of its own for endpoints, with the true TTL, would make every resume depend on the name server.

**Fix.** If the cached addresses have given no circuit after 150 ms, the exit asks the name servers, past the cache and for up to 1 s, and races the new addresses.
It does so only if the requested endpoint has accepted a link at a cached address. Otherwise a client could time the name server's own cache for any name.

**Test.** `session_resumes_before_the_cached_address_of_its_endpoint_expires` moves an endpoint twice, with a refusing and a silent old address, and fails without the fix.
It replaces `address_of_a_dynamic_name_expires_with_its_ttl`, which measured only the cache and contradicted `lifetimes_are_clipped_and_randomized`.

**After.** The script's sessions resume after 2.8 to 3.0 s, in two runs with a refusing old address and two with a silent one.

**Cost.** A lookup for each circuit to a named endpoint that takes over 150 ms to answer.

The remaining 2.8 s are the links' timeout, as after a change of the client's address: while both its circuits stall, a client builds no third. Racing the circuit requests, and not only the links, did not shorten that.

## Two gaps

An independent model's test found both.

- One request between the move and the record's update kept the endpoint unreachable for 70 and 155 s, since the exits had never reached it at the cached address.
  An exit now also asks again if a request for an endpoint created the cache entry. Streams that use the name later do not reach the name server, so its timing shows nothing of them.
  Test: `request_before_the_update_of_a_dns_record_does_not_keep_the_old_address`.
- A name server that took 1.1 s was never heard. The query now has 3 s, but delays a `Stopped` by only 1 s.

The same test killed an endpoint after a move from an address that is now silent. Its sessions were reset after 5.0 and 5.1 s, since the old address was awaited too.
Our own script took 10.4 s in 2 of 2 runs. A stop at a new address now waits only 1 s for the old one, as in the opposite case.
That gave 6.5 s, because the first attempt finds a closed port before the stop is recorded. The exit now repeats that attempt after 0.5 s: 1.7 s in 3 of 3 runs.
Test: `silent_old_address_delays_the_report_of_a_stop_by_under_two_seconds`, whose first version failed with the longer wait. The cost is one more connect to a closed port.

## A name that a stream has cached

If a stream to a server had cached the name, and the endpoint had never answered at that address, the exit did not ask again, and the old address stayed for minutes.

**Fix.** It asks for these names too, but only a circuit can come of that. A failure is that of the cached addresses, and takes at least 1 s, whatever the lookup and the new addresses do.
So a client without an endpoint at that name learns neither the lookup's duration nor whether the addresses have changed.

Another model's test showed that a name server that takes 1 s then failed every request (13 of 13). After such a failure the exit now repeats the attempt in the background, and if the endpoint answers, later requests wait for the lookup.
The script's five opens succeed, the first after 3.2 s. `slow_name_server_does_not_keep_the_old_address_that_a_stream_has_cached` covers it.

**Tests.** `stream_before_the_update_of_a_dns_record_does_not_keep_the_old_address` runs real daemons. With the fix disabled no request succeeded in 30 s, and `padded_failure_is_independent_of_the_query_and_the_new_addresses` failed too.

**Cost.** Such an exit reports an absent endpoint after 1 s instead of at once, and makes a second lookup.

## A restart at a new address

An independent model's test killed an endpoint and started it at another address, with a name server that took 0.9 or 1.2 s. For a minute, 30 of 30 opens reported that it was not running.
The stop at the old address cancelled each lookup after 1 s, and the cache stayed unchanged.

**Fix.** The exit reports the stop as early as before, and repeats the attempt in the background. If the requested identity answers at a new address, it evicts the name.
That takes an endpoint's key at an address of that name, so a client cannot evict arbitrary names.

**Test.** `slow_name_server_does_not_keep_the_old_address_of_a_restarted_endpoint` failed without the fix.

**After.** With a lookup of 1.2 s, one of the script's seven opens fails, and the next takes 1.2 s (one run).

**Cost.** A second lookup after such a stop.

**The first request** still reported the stop, because its 1 s for the new address included the lookup. We had left that, since waiting for the lookup delays the resets of a killed endpoint.
A wrong answer is worse than a late one, so the second now starts when the lookup ends. The resets come up to 3 s later, the lookup's timeout, and only behind a slow name server.
The background attempt stays for a new address that takes over 1 s to answer. `first_request_reaches_a_restarted_endpoint_after_a_slow_lookup` was an expected failure, and passes.

## Behind NAT

A router without a forwarded port answers with a TCP reset, and the client said "the endpoint is not running" while the endpoint's `status` said `ready`. An exit cannot tell the two apart,
so the message now gives the observation and both causes. Test: `closed_port_of_an_endpoint_is_not_reported_as_proof_that_it_has_stopped`, which failed with the old text.

## The remaining 2.8 s

A debug log of the test showed the stall after 0.4 s, and then no build at all. Its network has one route, and a new circuit had to differ from the stalled one in some relay.
But the exit resolves the name again, so the same relays can give a working circuit. A stalled stream to an endpoint with a DNS name may now take them, as its last choice.

**Test.** `stalled_stream_to_a_named_endpoint_gets_a_new_circuit_over_the_only_route` fails without the fix.

Cost: in such a network, one build for each stall.
