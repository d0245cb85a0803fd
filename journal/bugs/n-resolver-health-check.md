# The resolver's health check asked the wrong questions

The check has since been [deleted](n-resolver-kept-host-name.md), for the reason in the last section.

**Found by** an independent model's test of [the previous repair](n-slow-lookup-outage.md), which had added the latest resolved name to the check.

**How it showed.** Behind dnsmasq without an upstream, 30 of 30 names failed and the exit reported no outage: that name is the one sure to be cached. The release had reported it.
And if that name's own domain broke, at a server that refuses the root, the exit declared an outage that did not exist.

**Cause.** A fixed or remembered name tests the cache, or one domain. By reading, the query for the root had the same fault at any resolver that caches it.

**Fix.** The check asks for a random name under each of two infrastructure domains, and repeats the failed lookup. A denial is an answer, unless the server denies everything.

**Tests.** `cached_names_hide_no_outage` and `failure_of_the_last_resolved_domain_is_no_outage` fail with the old questions. Both scripts pass now.

**A regression.** At a server that refuses everything outside its own zone, one mistyped name then declared an outage, 4 of 4 times in another model's test. We added a random name
under the latest resolved one, and a third model broke that both ways: a list of exact names refuses it too, and a local zone answers it during a real outage.
The check now repeats the latest successful lookup, but only if the server has *refused* the others. Test: `refusal_of_other_names_is_no_outage`. A cache that refuses whatever it lacks looks like such a list until that name expires.

**Cost.** Up to four lookups in 5 s.

## An allowlist and a broken cache give the same responses

Three expected failures remain. Each has the input of a passing test that requires the opposite, and we tried both other rules:

| Rule | Now passes | Now fails |
|---|---|---|
| An answer for the latest resolved name always means "no outage" | `allowlist_that_is_introduced_later_is_no_outage`, `allowlist_that_drops_other_queries_is_no_outage` | `server_that_starts_to_refuse_uncached_names_is_an_outage`, `cached_names_hide_no_outage` |
| It never does | `cache_that_refuses_other_names_from_the_start_is_an_outage` | `refusal_of_other_names_is_no_outage` |

That is no artefact of the mock. We ran dnsmasq 2.90 with one allowed zone, and again with that zone forwarded and its general upstream server removed.
Both refused other names with the same bytes, including the extended error 14, and both gave the same fresh answer in the zone after its TTL. So neither the response code, extended errors, flags nor waiting for the TTL separates them:
the two servers are in the same state, and only their operators' intentions differ.

The verdict sets `status`, `exit_resolver_up` and a timeout of 1 s for lookups. A client gets the same answers under either, unless the name server takes longer, and any answered lookup ends an outage.
