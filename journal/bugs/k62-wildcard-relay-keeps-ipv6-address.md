# A relay on `[::]` stayed listed without its IPv4 address

**Found by** an independent model's test of the directory. After an outage of their line, 9 of 12 exits were listed at their IPv6 address only.

**Cause.** A wildcard relay is listed at the source of its publication. The attempt over IPv6 starts 1 s after that over IPv4, and wins if the line returns in between. Any listed address then counted as the right one.

**Fix.** A publication over IPv6 stays pending while the host has a route to the authority over IPv4, with a backoff of up to four update intervals. That also ends a split between authorities.

**Test.** `wildcard_relay_is_listed_at_its_ipv4_address_again_after_an_outage_of_ipv4` fails without the fix. Its first version passed either way: it skipped itself, because it looked for `::1` before its namespace had a loopback interface. In the case, no exit was unusable after three outages.

**Cost.** A relay whose IPv4 has a route but never works publishes every four update intervals.
