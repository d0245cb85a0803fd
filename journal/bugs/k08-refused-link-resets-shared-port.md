# A refused link reset the streams of another service

**Found by** an independent model's test of the recorded bugs (J19). A server and an endpoint shared a port behind a multiplexer, and a third party's handshakes made the endpoint refuse for a moment.
The exit reset 100 of 100 healthy streams to the server, and rejected new ones for 10 minutes.

**Cause.** An exit [resets streams that may hold its connections at a node](n-silent-streams-lock-exits-out.md), and took every stream to that port for one. Raising the threshold from 8 to 96 had [only made that rarer](n-exit-fix-regressions.md).

| Option | Verdict |
|---|---|
| Evict only after `peer_share`, or after a repeated one | Rejected on paper. Behind a multiplexer all connections have one source address, so a third party causes that refusal too |
| Evict only streams that start with TLS | Rejected on paper: the other service is usually HTTPS |
| Delete the rule, since exits now retry from a low port | Rejected on paper: a proxy or NAT changes that port, which is the case of the existing test |
| **Evict only streams whose ClientHello offers Finchway's ALPN name** | Chosen. A node keeps no other connection beyond its handshake timeout, and evicts those at an address's limit |

Parsing the ClientHello would need up to 64 KiB for each stream, because a node accepts any fragments. `LinkDetector` instead skips the record headers and searches the handshake's bytes for the name with its length, in 40 bytes of state.
It stops at the first byte of a stream that is not TLS, and at the first encrypted record of one that is.

The block of 10 minutes now also applies only to such streams, so they are reset after their ClientHello instead of rejected at their open. Since no bystander counts, `peer_share` evicts from 8 streams again, which covers a node that admits fewer than 96.

**Result.** 0 of 100 streams were reset, and a new one opened.

**Tests.** `a_refused_link_resets_no_streams_of_a_service_that_shares_its_port` now has 100 TLS streams and both refusals, and fails without the fix.
`streams_that_act_as_links_do_not_block_their_exits_link` required a rejected open during the block, and now requires the reset of a new link.

**Cost.** One pass over each ClientHello. The table has no entry for other streams any more. A link that was open before an upgrade of the exit is not recognized, and lasts until the node closes it.
