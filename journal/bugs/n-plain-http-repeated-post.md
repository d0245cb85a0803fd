# Through the plain HTTP proxy, curl sent a POST twice

**Found by** an independent model's test of the clients and connectors.

**How it showed.** A server answered each request with `Connection: close`. It read curl's second request, a POST, and then closed, or the exit was killed. The POST ran twice and curl exited with 0, in 6 of 6 runs.

**Cause.** The proxy keeps the application's connection, and opens a new stream. curl took the silent end of a reused connection for a stale keep-alive, and repeated its request. Without a proxy, that connection would have been new.

**Fix.** If the first request of a stream gets no response head on a reused connection, the application gets `100 Continue` and a reset. That states no outcome, and shows that the request was taken.
An HTTP/1.0 application gets the start of a status line. Passing the server's close on would not cover a change of host, and would drop pipelined requests.

**A regression.** Our first version passed a server's end of file on after the interim response. Another model's test showed that Chromium takes that for an empty response with status 200 (12 of 12 requests). The end is now always a reset.

**Test.** `curl_does_not_repeat_a_request_that_fails_on_a_new_stream` fails without the fix, and requires the reset. HTTP/1.0 was not tested.

**After.** The POST runs once in 6 of 6 runs, and curl exits with 56. Chromium reports no false success in 161 requests, and repeated one of them. We could not reproduce that in 22 further runs, and suspect a connection that it had opened in advance, which gets no interim response.

**Cost.** A GET is not repeated either. If the server's connection was reused too, the application may still repeat its request, as without a proxy.
