# The restart of a proxy that keeps source ports reset sessions

**Found by** an independent model's test of the recorded bugs (J5). A TCP proxy before a running endpoint was down for 3 s, and 4 of 4 sessions were reset.

**Cause.** A [monitor connection](n-monitor-connection-regressions.md#a-tcp-proxy-before-a-far-end) took an unchanged source port as proof that no proxy was in between. The proxy's FIN and closed port then counted as the endpoint's stop.

**Fix.** The port is something that a proxy can copy, since `accept` returns it. The options of the SYN are not. So the relay announces a maximum segment size of 777, and the acceptor confirms the port only if it sees that.
Routers that clamp the size only lower larger ones. It needs one `getsockopt`, unlike the timestamps that were rejected before.

The acceptor cannot tell a proxy from a relay of 0.4.0, which sets no size. So there is a new preamble, and a relay repeats the old one if the acceptor closes the connection. A key for endpoints was rejected again: the default would still lose sessions.

**Result.** 0 of 4 sessions are reset, in one run. A relay and an endpoint of 0.4.0 both close the connection after the new preamble.

**Test.** `proxy_that_keeps_the_source_port_is_detected` fails without the check of the size.

**Cost.** Two more round trips for a new link to an endpoint of 0.4.0, behind which the bug remains. A SYN cookie rounds the size to 536, so a far end that is under a SYN flood passes for a proxy, and its kill gives the late reset.
