# Sessions pause for minutes after an endpoint's DNS name changes its address (open)

**Found by** an independent model's test, with [the resets that it caused](n-closed-port-timeout.md). Without those, and with a TTL of 2 s and three exits, five runs resumed after 3, 127, 166, 192 and 259 s.

**Cause.** An exit keeps even a short-lived answer for 1 to 9 minutes, so that a client cannot tell when another one asked. Endpoints' names share that cache.

**Considered, but not built.** Evicting a name after a failed connection would let any client evict any name, and then watch for its next use.
A second lookup that neither reads nor writes the cache would avoid that. We had no time left to test it.

**Test.** `address_of_a_dynamic_name_expires_with_its_ttl`, expected to fail. It measures the cache only, so a fix beside the cache needs another test.
