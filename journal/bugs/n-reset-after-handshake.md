# A server that accepts, writes and resets was reported as "connection refused"

A suspicion from an independent model's test (4 of 500).

**Reproduced** with a server that does so at once: 911 of 3,000 requests got SOCKS reply 5, and lost the server's bytes.

**Cause.** Tokio's `connect` reads the socket's error after the wake-up, and drops the socket. A reset that had arrived by then looked like a failed handshake.

**Fix.** The exit first asks `TCP_INFO` whether its SYN was acknowledged. If so, it leaves the error in the socket, and the data path delivers the bytes and then the reset.

**Test.** `a_reset_right_after_the_handshake_is_no_refusal_and_keeps_the_data` fails without the fix. Now 3,000 of 3,000 requests get success, the bytes and a reset.

**Cost.** One system call per connection.
