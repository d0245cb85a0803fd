# The plain HTTP proxy dropped parts of nonconforming responses

Found by an independent model's test of the clients and connectors.

**How it showed.** A cookie with a control byte vanished while curl exited with 0. Five other responses lost their head or body, and curl accepts three of those over SOCKS5.

**Cause.** `httparse` was told to skip invalid header lines, and every parse error returned without writing the bytes that the proxy held.

**Fix.** The proxy splits a response's header lines itself, and keeps all of them. A line without a valid name goes last and ends the connection, because some parsers stop at it and would miss
`Connection: close`. With an unclear length or status code, the body ends at the server's close. What is not HTTP, an incomplete head and invalid chunks pass unchanged before the reset.

That reset comes when the server ends, is silent for 2 s, or the application sends another request. We rejected passing bytes until the server closes: an application that accepts the response would
take what follows as the response to its next request, which may be for another server.

**Tests.** `plain_http::nonconforming_response_head_keeps_its_lines` and `malformed_response_arrives_before_its_reset` fail on the old code.
`request_that_has_reached_its_server_gets_no_error_response` had asserted that no byte of a malformed head arrives, against the manual. It now asserts exactly the server's bytes.

**After.** 0 of 6 lose bytes, against 6. A head that the server's close cuts still ends in a reset, as the manual says, so curl fails on it.

**Cost.** Bytes after a malformed response that arrive before the next request now reach the application, as over plain TCP.
