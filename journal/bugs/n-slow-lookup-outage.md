# A slow lookup disabled an exit's working resolver

Found by an independent model's test of the preceding fixes. It was a regression of [F31's fix](f31-name-server-denials.md).

**How it showed.** The name server took 1.5 s for each name and refused queries for the root. 8 of 10 requests failed, and the exit reported an outage.

**Cause.** A lookup of over 1 s started the health check, whose one query was for the root. In an outage lookups end after 1 s, so no slow answer could end it.

**Fix.** The health check also repeats the latest slow or failed lookup, without that limit. With only that, another test showed that one broken domain still started an outage at such a server.
The check therefore also asks for the latest name that has resolved, or for `a.root-servers.net` before there is one. All three queries must fail.

**Test.** `slow_server_that_refuses_the_root_is_no_outage_and_ends_one` fails without the fix, and `only_a_broken_server_is_an_outage` without the third query.

**After.** The reproduction script and its control pass.

**Cost.** At most two more lookups in 5 s. A forwarder that has lost its upstream was no outage while it had the latest name in its cache, so [the questions changed again](n-resolver-health-check.md).
