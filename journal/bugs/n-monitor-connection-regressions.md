# Three regressions of the monitor connection, and a TCP proxy's restart

**Found by** an independent model's test of [that fix](n-unprivileged-relay.md).

| Case | Cause | Before | After |
|---|---|---|---|
| A far end ends by SIGTERM or SIGINT while its client is offline | The runtime's shutdown failed the acceptor's read, and every failed read led to a reset instead of a FIN | No reset in 20 of 31 runs | Within 0.5 s in 12 of 12 |
| A far end is killed after its NAT router has forgotten the idle connection | The router did not translate the FIN | No reset in 8 of 8 | 0.4 to 0.5 s in 5 of 5 |
| A TCP proxy closes the idle connection while a firewall answers with resets | That FIN and the refused port check counted as a stop | Streams reset in 4 of 4 | 0 of 4 |

**Fixes.** Only an eviction resets the connection. The relay probes it every 20 s, and at once when its link closes.
That probe restores the router's mapping for the FIN's retransmission, or draws the firewall's reset before the proxy's timeout.

**Tests.** `shutdown_of_the_runtime_that_owns_the_socket_sends_a_fin` and `session_survives_the_idle_timeout_of_a_tcp_proxy_behind_a_rejecting_firewall` failed before. The router has no test of its own; the second one checks its probe.

**Cost.** Two packets per 20 s for each monitor connection.

## A TCP proxy before a far end

A proxy that was down for 3 s reset the streams of the running endpoint, as it had with the socket filter. It closes its connections and its port, exactly as a killed endpoint does.
We first left that open, reasoning that a changed source address or port does not show a proxy, since NAT changes them too.

That reasoning demanded too much. The two errors are not alike: taking a proxy for a direct path loses sessions, and the reverse only delays a reset. And the port alone separates most cases.
A port forwarding keeps the source, and Linux's masquerading and one-to-one NAT keep its port. A proxy keeps it once in about 14,000 connections.

**Fix.** The acceptor answers the preamble with the source port that it sees. If that is not the relay's own, the relay closes the monitor connection and reports no stop for that link.
This also ends the case of a proxy's idle timeout just as a firewall starts to reject.

| Rejected on paper | Why |
|---|---|
| A key `behind_proxy` | The default would still lose sessions |
| A byte of urgent data, which NAT passes and a proxy drops | Some firewalls clear or drop it, and it marks the connection for every observer |
| Comparing TCP timestamps | It needs `TCP_SAVE_SYN` and a parser, and older kernels derive the offset from the addresses alone, so a local proxy can have the same |
| A second connection that the kernel resets at a kill, since a proxy ends both alike | A third descriptor per link, and an idle timeout beside a rejecting firewall still gives a FIN and a reset |
| Data that only a dying process sends | Linux flushes a corked socket after 200 ms |

**Test.** `session_survives_a_restart_of_the_tcp_proxy_before_its_endpoint` was the expected failure, and is now an ordinary test.

**Cost.** Six bytes per monitor connection. A kill behind a NAT router that changes source ports, or together with its proxy, gives the [late reset](n-exit-address-taken.md).
A [graceful stop](n-graceful-stop-sends-no-reset.md) no longer depends on this evidence. A transparent proxy that keeps the source port still passes for a direct path.
