# A relay without CAP_NET_ADMIN reached no exit or endpoint

**Found by** an independent model's test of the upgrade, with daemons that ran as under the package's unit. On Linux 7.3, 12 of 12 requests hung. 0.2.0 worked.

**Cause.** Links to exits and endpoints had a [socket filter](n-endpoint-address-taken.md), so that a firewall or another host could not close them.
Recent kernels require `CAP_NET_ADMIN` for a filter on a TCP socket, and the relay failed the link on that error. Every test ran its daemons as root, or as root of a user namespace.

**Fix.** We first ignored the error, which left such a relay's streams open to any stateless reset. Then we removed the filter.

- A relay opens an idle *monitor connection* beside a link, at the first circuit whose exit or endpoint is that link's peer. Its acceptor has no unread input, so a kill gives a FIN. A firewall or another host sends only resets.
- The relay records a stop at that FIN, and forgets it if the port is open 200 ms later. Only its `Stopped` answer or an announced shutdown is evidence for the client; a closed link no longer is.
- The acceptor counts the connection as a pending handshake without a timeout. A new connection that needs the descriptor evicts it with a reset, and the relay tries again after 2 s to a minute.

**Rejected on paper.**

| Idea | Why not |
|---|---|
| Count only a link's FIN, or a reset that answers none of our segments | A killed process resets a busy link while we have unacknowledged bytes |
| A silent connection, with no change at the acceptor | The handshake timeout would close it every 30 s |
| A second, idle link | A TLS handshake and a link's memory for each |
| The filter where it is permitted | Two rules, of which the tests would see one |

**Tests.** End-to-end networks now start with `CAP_NET_BIND_SERVICE` only. `relays_without_cap_net_admin_reach_a_server_and_an_endpoint` failed with the earlier binary; it can do so only on a kernel with that rule.
The tests of refusals at a far end's address and of kills are unchanged. `reset_link_and_closed_port_reset_no_stream_without_a_closed_monitor_connection` covers the client's rule.
The pool's model now reports `Stopped` from the relays that had a link to a killed node. Scenarios still run their daemons as root of a user namespace.

**Figures.** As an ordinary user, the reported case, the upgrades from 0.1.0 and 0.2.0, `demo` and `testnet up` pass. So do the three cases of [F15](f15-refusal-as-proof-of-death.md).
The reset followed 24 of 24 kills of idle and busy exits and endpoints: within 0.23 s with 12 relays, and 2.7 s with three.
An endpoint that was killed after a move of its DNS name gave its reset within 1.6 s in 8 of 8 runs; an independent model had measured 6.2 to 6.6 s before. We did not trace the difference.

**Other privileges.** `strace` of a loaded network of an ordinary user, with reloads, showed no `EPERM` or `EACCES`. Of its 81 system calls the unit's filter denies only `fchown`, whose error is ignored.
By reading, a link that may not select CUBIC selects Reno.

**Cost.**

- One more descriptor and TCP handshake at both ends of such a link. Its four bytes are plaintext, and show when the link first carried a circuit to that far end.
- Without a descriptor for it, or within a round trip of the link's first such circuit, a kill gives the [late reset](n-exit-address-taken.md).
- A router's reset now closes a link at once, which removes [that stall](n-distant-router-reset.md).
