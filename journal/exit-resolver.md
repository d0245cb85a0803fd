# An exit's resolver, and its own failures

`a_b.test` got "host not found" without a query, and so did 99 of 100 names when one of two name servers answered REFUSED.
An exit with a broken resolver or a dropped port gave its share of the requests an error that blamed the destination.

## The resolver

| Option | Verdict |
|---|---|
| `getaddrinfo` on threads | Not built. It is exactly the C library, but gives no TTL, applies search domains, and takes a thread for each unanswered query, so one client's dead names would stall the others |
| `hickory-resolver`, one instance per server | Not built. We would replace its name syntax, failover, cache and hosts file, which is nearly all of it |
| **A stub on `hickory-proto` and `resolv-conf`** | The libraries parse; we choose servers and keep answers |

The servers race like a host's addresses, with the same function: the next starts at once after an error, and 250 ms after
silence, where the C library waits 5 s. Sequential attempts with a short timeout would lose a slow recursion's answer. The winner
goes first for 30 s. Keeping it for good would let one slow lookup move an exit from its local resolver to a public one.

Both queries share one connected UDP socket, so two servers take the two descriptors that admission counts, and a closed port fails at once.
IPv4 addresses wait 250 ms for the AAAA answer, and such a partial answer is not cached.

TTLs are clipped to 5-60 minutes, plus or minus 4, as in Tor. We considered evicting an entry whose addresses refuse
connections, to shorten a moved service's outage. That would let a client flush any name by asking for a closed port, and then
watch for the next visitor. Negative answers are not cached.

SERVFAIL can be the domain's fault or the server's. The client always hears `resolver_failed` and tries another exit. The operator
hears only if a query for the root fails too, so no client can raise the alarm with a broken domain. That rule was later [replaced by counts](bugs/n-resolver-kept-host-name.md). The exit stays ready, since it still serves
addresses and its other roles.

## A dropped port

One unanswered SYN looks the same whoever dropped it. Our first rule trusted a port that had answered in the last 10 s, which fails
every request just after a firewall rule appears. An attempt now ends after 4 s as `egress_timeout` unless another host has accepted on
that port *since it began*. On a quiet exit, a server that needs more than three SYNs is therefore reached only by the client's retry.

A firewall that rejects looks like a closed port. Our first rule blamed the exit after three different hosts in a row. It was wrong
both ways: with one of three exits rejecting port 80, 13 of 40 requests to one server got "connection refused", and 6 of 12 requests to
really closed ports got "unreachable". Now a refusal is final only if another host has accepted on that port in the last 10 minutes and
fewer than three have failed since. Otherwise it is `egress_refused`: the client asks up to three exits, and reports a refusal if all
agree. A destination gains no new circuits by that, since it can provoke the same ones by dropping a SYN. `IP_RECVERR` would recognize
an ICMP rejection but not a forged reset, and probing a well-known host would need one in the configuration.
The operator hears of a port once it fails 1% of the exit's recent connections.

## Special-purpose ranges

All of IPv6 outside `2000::/3` is closed, so later additions to IANA's registry there need no change. Documentation ranges are closed to exits but valid
as node addresses, because the example files use them. An IPv6 interface counts as at least a /64, since DHCPv6 assigns a /128.
