# Silent streams locked their exit out of an endpoint or authority

**Found by** an independent model's test of the core. With 140 silent streams per exit to an endpoint's port, an authorized client's request took 22.9 s. A second script aimed 30 at an authority.

**Cause.** Such streams come from the exit's address, and used its 128 connections at a relay or endpoint, or its 16 at an authority. The listeners evicted only at their total limit.

**Fix.** At an address's limit, both listeners evict that address's oldest connection without a ClientHello, or one whose handshake has passed the minimum age (`PendingHandshakes`).
A minimum age for silent ones was rejected on paper: 128 slots would allow 256 evictions a second, and the script reopens faster. A relay's evicted connection gets `connection_rate`, so that a real client does not take the guard for down.

**Tests.** `silent_connections_from_an_exits_address_do_not_block_its_link` and `silent_connections_do_not_block_their_host_at_an_authority` fail without the fix.
One run of each script: 39 of 39 requests within 0.1 s, and the exit had the new list 4 s after the guard.

## Streams that complete TLS

These still held the address's 128 connections for 3 to 5 minutes. A listener cannot tell them from the exit's own link, which is anonymous, or from clients behind one NAT. The exit can.

| Node | Fix | Test, which fails without it |
|---|---|---|
| Relay or endpoint | If it refuses a link with `peer_share` or `connection_rate` while the exit has 8 or more streams to the same address and port, the exit resets those, rejects new ones for 10 minutes, and reports a momentary refusal | `streams_that_act_as_links_do_not_block_their_exits_link` |
| Endpoint | At an address's limit, it closes that address's oldest link that has requested no circuit. An exit requests one at once | `idle_tls_connections_from_an_exits_address_do_not_block_its_link` |
| Authority | An exit rejects streams to its authorities' addresses. An authority refuses without a reason, and a missed publication would unlist the exit | `streams_cannot_hold_an_exits_connections_to_an_authority` |

**Rejected on paper.**

- Rejecting streams to every listed relay: a relay can get an untested IPv6 address listed, and would block that server at all exits.
- Rejecting streams to every endpoint that the exit has reached: one request would show who uses the exit.
- A limit on streams per destination: popular servers need thousands.
- Evicting unused links at a relay: a client's link to its second guard can be unused, and the client takes a close for a failed guard.

**Cost.** A table entry per stream. Whoever tunnels Finchway links through Finchway can lose them to a reset, and reaches no authority.

**Left open at first.** Connections that request a circuit, or go to a relay, still count if the refused relay cannot find them: those of another exit or user at its address, or streams to a second port or address of the node.
In the first case the abused exit itself still connects. `links_of_another_process_at_an_exits_address_do_not_block_its_link` was the expected failure.
A limit per local address would fix the second case, but would be no limit on a host that answers for a whole prefix.

## Endpoints with a list of clients: fixed

Any circuit request, even a refused one, protected a link from eviction. Now only an authorized client does. `unauthorized_links_at_an_exits_address_do_not_block_its_link` is the former expected failure, whose links now even complete a handshake.

An endpoint that admits everyone, and a relay, still cannot tell such links from their users'. The expected failure, and `streams_that_act_as_links_do_not_block_their_exits_link`, which needs a refusal, now use such an endpoint.

**Cost.** An address that opens 128 connections within a client's round trip can evict its exit's new link before the authorization.

**A regression.** An independent model's test resumed a stream at a full endpoint, where a client does not authenticate itself again. Other links then evicted its link (3 of 3 runs), and the stream had to move once more.
A link is now exempt while it has a resume attempt, which a stranger can keep for only seconds. The script's link then stayed (one run). `link_of_a_stream_that_has_resumed_at_a_full_endpoint_is_not_evicted` fails without the rule.

## Links between relays: fixed

On real daemons, 140 clients at a guard's address held its 128 connections at a middle. After the guard's restart, 5 of 5 requests over that link failed with `peer_share`. With the fix, 5 of 5 succeeded.

**Fix.** A relay's ClientHello offers a second ALPN name. Beyond an address's limit, the listener completes only such handshakes, in a second pool of 128, and keeps the link if the peer proves a listed identity.
The link then counts against that identity, which may have four, so no other relay at the address can fill the pool with links. Without the name, a client would learn of its refusal by a close, and take its guard for down.

**Test.** `only_a_listed_relay_opens_links_beyond_the_limit_of_its_address` fails without the fix.

**A regression.** An independent model's test found that a relay which its peer did not list yet got a close after the handshake, and no refusal. Its client waited up to 30 s (3 of 3).
The name now carries the identity, so such a relay, and a fifth link, get `peer_share` before the handshake. The script then gave that cause after 0.6 s (one run), and the test now requires it and fails without this.

**Cost.** An observer of a link learns which relay has opened it, also among several at one address. 47 bytes per handshake, and up to 128 more descriptors per address for unfinished handshakes. A silent connection beyond the limit gets its refusal after 0.5 s.
The name proves nothing. By calculation, a flood of over 256 stalled handshakes a second still competes with the relay's, as it does within the limit.

## Endpoints that admit everyone: fixed

An endpoint has no relay list, and a program at the exit's address can send the same bytes as the exit. From that we first concluded that only endpoints which follow the directory could tell them apart.
But the bytes are not all: a stream cannot choose its source port.

**Fix.** An exit that gets `peer_share` connects once more, from a port between 600 and 1023, or without `CAP_NET_BIND_SERVICE` between 16384 and 32767. Beyond an address's limit, an endpoint admits 16 connections from each range.
So no stream of any exit, to any port or address of the endpoint, takes that room. Neither does a program without privileges beside a packaged exit.

| Rejected on paper | Why |
|---|---|
| Evict the address's link with the fewest streams | Whoever can only block a new link today could then close an established one |
| Let an address have more while descriptors are free | It raises 128 to thousands, which streams also reach |
| Always connect from a low port | Some firewalls drop those, which would break ordinary links |
| Endpoints that follow the directory | They would need a network file and contact authorities, and an exit's link must stay anonymous, since the address may forward to a relay |

**A mistake.** The first version counted such a link under its address once it was open. The exit's own monitor connection then met the address's limit, and evicted that link before its first circuit:
the test failed in 3 of 12 runs. The link now belongs to its port range for eviction, TLS pacing and circuit shares too.

**Tests.** The expected failure is now an ordinary test. The two tests of the older rules now put a TCP proxy before the endpoint, because the low port would let them pass without those rules.

**Cost.** One more TCP handshake and ClientHello after such a refusal, and 32 more descriptors per address.
Where NAT or a proxy changes the port, only the older rules apply. A program on the exit's host that may bind the same ports can still fill them, as it can fill the exit's line.
