# Three regressions of the monitor connection, and a TCP proxy's restart (open)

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

## Open: a TCP proxy before a far end

A proxy that is down for 3 s resets the streams of the running endpoint, as it did with the socket filter. It closes its connections and its port, exactly as a killed endpoint does, so the relay cannot tell the two apart.
The acceptor would have to know that it is behind a proxy, and a changed source address or port does not show that, since NAT changes them too. We built no attempt.
By reading, a proxy's idle timeout also still counts if it falls between the start of a firewall's resets and the next probe: about 0.5 s on a link with circuits, and 20 s without.

`session_survives_a_restart_of_the_tcp_proxy_before_its_endpoint` is expected to fail.
