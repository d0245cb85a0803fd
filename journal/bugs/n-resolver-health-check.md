# The resolver's health check asked the wrong questions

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
