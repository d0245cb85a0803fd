# A distant router's reset stalled sessions for over 1 s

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

**Partial fix.** Most of the wait was for TCP's first retransmission timeout, which follows a loss probe. A lone drop now also counts once written bytes have had no ACK for a round trip and 60 ms.
A blind reset still closes no link that answers. In one run of five flushes each, before and after side by side:

| Round trip to the router | Before | After |
|---|---|---|
| 80 ms | 0.81 to 1.07 s | 0.62 to 0.72 s |
| 150 ms | 1.46 to 1.95 s | 0.83 to 1.10 s |

A drop that shares its interval with a received segment stays discounted: a duplicate before a short cut has the same counters.
Links with exits [now have the filter too](n-exit-address-taken.md), so by reading the stall also applies to an exit's router.

**Fix.** The filter [is gone](n-unprivileged-relay.md), and with it this detection and its expected failure. The table's last column was measured without the filter; we have not repeated it.
