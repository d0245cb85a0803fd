# A distant router's reset still stalls sessions for over 1 s (open)

**Found by** an independent model's test of [the fix for a router's reset](n-endpoint-reset-regressions.md).
The longest round trip of a chat, at five flushes of the router's table each:

| Round trip to the router | Now | Without the reset filter |
|---|---|---|
| 80 ms | 0.99 to 1.07 s | 0.38 to 0.42 s |
| 150 ms | 1.34 to 1.59 s | 0.66 to 0.78 s |

**Cause.** The exit learns of a filtered reset only at a link's timer. It discounts one that shares its interval with a received segment, and waits until TCP retransmits. Only then do the new link and circuit start.

**Considered, but not built.**
- Closing at the first dropped segment. The filter checks no sequence number, and TCP's own drops share the counter, so a blind reset or a duplicate could close a working link.
- Detaching the filter at the first drop, and reporting the next reset, which the kernel validates, as a timeout. That is safe, but adds a timer interval and a round trip to 0.7 s, so by calculation 150 ms still misses 1 s.
- Removing the filter. That [loses the sessions](n-endpoint-address-taken.md) of an endpoint whose address is taken.

**Test.** `first_reset_of_a_router_is_detected_at_the_next_timer`, expected to fail. It asserts the detection, not the length of the stall.
