# F16: a delivered POST got the 502 that means "nothing was delivered"

Found by an independent model's test of the clients and connectors.

**How it showed.** The exit was killed after the server had read five POST requests, and all got 502.

**Cause.** Every error of a new stream became a 502, although failed opens already arrive as responses.

**Fix.** Once a request has been written to its stream, the proxy creates no response. A reset, or a partial or malformed head, resets the application.
A server's close without a response is a close.

**Test.** `plain_http::request_that_has_reached_its_server_gets_no_error_response` fails on the old code.

**After.** 0 of 5. **Cost.** A malformed response is a reset, whose cause is only in the debug log.
