# A download's ACKs exceeded `bandwidth_rate`

**Found by** an independent model's test of the core. A client limited to 256 kbit/s sent about 1,000 while it downloaded at 50 Mbit/s.

**Cause.** The kernel sends ACKs unasked. The pacer forgives most of their debt, so that heartbeats still pass, and nothing limited the input.

**Fix.** With `bandwidth_rate`, the rates that a worker announces to its busy links add up to at most 20 times that rate.

**Test.** `the_acks_of_all_links_fit_the_uplinks_ceiling`, which fails without the limit. The reproduction script measured 183 kbit/s in one run.

**Cost.** Such a client downloads at about 5 Mbit/s. An exit's servers are not limited this way, but it reads no faster than it forwards.

The factor of 20 left no room for credit and probes, and [is now 3 to 15](n-slow-client-uplink.md).
