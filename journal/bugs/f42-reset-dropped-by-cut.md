# F42: a server never got a reset that a cut had dropped

From [the promise check](../promise-check.md), finding 22, seen once. An earlier entry held that nothing could be done, since TCP never retransmits an RST.

**Reproduced** on real processes by dropping the exit's packets to the server around the reset: the idle server still had its connection when the test ended after 90 s.

**Fix.** TCP does retransmit a SYN. 100 ms after a reset, a far end connects again from the same address and port. A server that still has the old connection answers with an ACK,
and our kernel answers that with an RST of exactly the expected sequence number. A SYN-ACK proves that the old connection is gone. With `TCP_QUICKACK` off, Linux holds the handshake's last
ACK for 200 ms, so closing at once sends an RST instead and the server's application sees nothing.

**Not built.** A FIN would be a false end of file. Raw sockets and `TCP_REPAIR` need privileges. `SO_REUSEADDR` would let the check bind a port that other connections share, but as we read the kernel it
then takes that port out of automatic selection, which could exhaust a busy exit's ports.

**A shared port.** On a busy exit other connections have the port, and `bind` fails. `IP_LOCAL_PORT_RANGE` with that one port makes `connect` select it instead, which shares it and takes it from nobody.
`the_check_shares_its_port_with_a_connection_to_another_server` fails without that.

**Tests.** `exits::a_server_learns_of_a_reset_whose_packet_was_lost` fails without the fix. `a_server_that_has_had_the_reset_accepts_no_new_connection` checks the held ACK.

**Cost.** Three packets per reset to another host, and the stream's descriptor for a round trip, or two minutes if the server is silent. A stall of 200 ms at that moment shows the server an empty connection.

**Rest.** Shared ports needed [another fix](n-reset-check-on-shared-port.md). There is no check if the far end itself exits. A NAT may give the SYN another port.
