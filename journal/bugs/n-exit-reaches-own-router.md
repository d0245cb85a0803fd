# After its address changed, an exit connected clients to its own router

**Found by** an independent model's test of the core. Behind NAT, a request for the router's new public address got the page that only its LAN should see.
That showed for up to 2 s in 5 of 12 changes that broke the exit's links, and for 20 to 28 s in 8 of 8 that did not.

**Cause.** The exit took its public address only from the lists that it had downloaded, so it was the last to know an address that it had published itself.

**Fix.** It also rejects the address that a majority of the authorities have seen in its latest publications. That precedes any list through which a client could reach it there.
One authority's word does not count, since it could then make every exit reject a server of its choice.

**Test.** `exit_protects_the_address_from_which_the_authorities_see_it` fails without the fix.

**Still open.** If the router keeps the old address for existing links, the exit stays reachable until it asks an authority for its address, which it does six times per update interval.
No packet tells it sooner (`exit_protects_the_new_address_of_its_router_before_an_authority_reports_it`, expected to fail). These options were weighed, and none was built:

| Option | Why not |
|---|---|
| Ask an authority before each new destination | It adds a round trip to most opens, and shows the authorities when each exit opens streams |
| Reject a public address that answers a SYN with a TTL of 1 | Every address does behind a NAT in user space, and the router does not behind a container's bridge |
| Ask an authority only if the destination answers within a LAN's round trip | A client can repeat its request until one answer is slow, and a datagram has no handshake |
| Connect to the relay's own port at each new destination, and look for its own key | It scans strangers, and a router without hairpin forwarding does not answer |
| Ask the router, by NAT-PMP or UPnP | Many do not answer. It would be a new protocol |

**Cost.** One lock for each open.
