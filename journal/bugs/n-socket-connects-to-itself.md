# A closed local port answered a request with its own bytes

**Found by** an independent model's test of the clients. Behind a service or endpoint, with no server on `127.0.0.1:50000`, one of some thousand requests got its own bytes back and a clean end of file.

**Cause.** Linux chose the target's port as the source port, and TCP's simultaneous open connected the socket to itself.

**Fix.** `wait_for_handshake` resets such a socket and reports a refusal, for destinations and for nodes.

**Test.** `a_socket_that_connects_to_itself_is_refused` fails without the fix. In the case, all 40,007 requests are now reset.

**Cost.** Two system calls for each connection.
