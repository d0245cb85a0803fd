# `accept *:*` reached an exit's own services and neighbours

**Found by** independent models' tests of the connectors, the first row as a suspicion. All ran on real processes in network namespaces.

| The host has | SOCKS reply before | After |
|---|---|---|
| An address with a peer network. The request is for that network | Success | 2 |
| The same. The request is for a distant host near the local address | 2 | Success |
| A local route (AnyIP) | Success | 2 |
| A /32 address, and a link route to its neighbours | Success | 2 |

**Cause.** The exit knew only its interfaces' addresses, and applied a peer's prefix length to the local one.

**Fix.** It reads the peers too, and asks the kernel for each destination's route. A local route counts as its own, as does one without a gateway.
A route into a tunnel never needs a gateway, and a VPN splits the default route, so point-to-point interfaces and prefixes shorter than /8 are exempt.

**Not built.** Listing all routes each second would stall an exit that has a full routing table.

**Test.** `exit_protects_the_networks_of_its_peers_and_routes` failed before each of the two changes.

**Cost.** One netlink query for each resolved address. It names the source address too, since a policy rule may select a table by that.
