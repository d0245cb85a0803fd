# A client's address changes

A client noticed a new address only when its links' heartbeats timed out, about 3 s later. With a change every second it made almost no progress:
each new link was dead before the client gave up the previous one. The host knows of the change at once, unless only a NAT's public address changes.

## Result

`address-change`, 80 ms path, virtual time on Linux 6.12, three seeds. Added latency of the exchanges that a change hit, in ms:

| | Median | Maximum |
|---|---|---|
| Single changes, by timeout | 1,410 to 1,564 | 2,965 to 3,045 |
| Single changes, by netlink | 106 to 178 | 282 to 307 |
| Every second for 16 s, by timeout | 3,109 to 5,854 | 15,045 to 16,335 |
| Every second for 16 s, by netlink | 125 to 164 | 383 to 444 |

The pool needed no change. It already reconnected to a guard whose link had failed, and did not blame one that answered promptly.

## Options

Only the last row of each table was built.

| How to learn of a change | Verdict |
|---|---|
| Look up the route on a timer | Wakes an idle client several times a second |
| Parse netlink's address messages into a table | Misses a new default route or a VPN, which remove no address. The table needs a new dump after each overflow |
| **Any netlink message prompts a route lookup, through a connected UDP socket** | No parser and no new dependency. The kernel applies its own rules, and an overflow is just another message |

| When to close a link | Verdict |
|---|---|
| On every change | A container that starts on the host would interrupt all streams |
| When its source address is removed | Not enough: with a cable plugged in beside Wi-Fi, the address stays while its packets leave through a provider that drops them. The harness models that case. It is also too eager, since DHCP may return the same address before the timeout |
| When the route's source differs from the link's | IPv6 privacy extensions do that daily, and the old address keeps working. A policy rule can also give TCP another source than UDP for good |
| **When the route's source changes to another network, or the address is removed and the guard has a route** | For IPv4 any other address is another network, and for IPv6 another /64 |

A connection attempt also restarts when its source changes. Otherwise a TLS handshake from the old address would wait for its timeout of 20 s.
We did not measure that part by itself.

## Costs and limits

- A link closes although its old address may still work, as on a host with source routing. That costs its streams one reconnect, about 0.3 s here.
- Without netlink the client logs one line, and relies on the timeout as before. So it does when only a NAT's address changes.
- The scenario exercises a changed route. A removed address and denied netlink have only unit tests.
