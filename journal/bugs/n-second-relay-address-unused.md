# A dual-stack exit counted as stopped when only its IPv4 address failed

**Found by** an independent model's test of the core. With a firewall that reset the middles' IPv4 traffic for 3 s, 12 of 12 streams were reset within 0.7 s. With one that dropped it, they were after 58 s.

**Cause.** A relay connected only to the next relay's address of the requested family, and took one refusal for unanimous. [The earlier fix](f15-refusal-as-proof-of-death.md) covered only endpoints. A client already tries all of its guard's addresses.

**Fix.** The relay races the TCP connects to every listed address for which it has a route, the requested one first. It reports a closed port only if all refuse.

**Test.** `a_relay_whose_requested_address_refuses_is_reached_at_its_other_one`.

**After.** 0 of 6 streams are reset in either case; with dropped packets they continue after 3.1 s (one run each).

**Cost.** If a stopped relay's other address is silent, its neighbour reports it as unreachable after 5 s, and not as stopped at once. Streams of such an exit are reset after about a minute.
That was [fixed later](n-silent-family-hides-killed-exit.md).
