# A plain HTTP request reached the server of the request before it

Found by an independent model's test of the clients and connectors.

**How it showed.** A server answered a PUT with 401 and `Connection: close` before its body. Python's `http.client` saw no such header, and reused the connection. Its next request failed in
40 of 40 tries. In the 20 with `Expect: 100-continue`, that request and its cookies went to the first server.

**Cause.** `Connection` is a hop-by-hop header, so the proxy replaced it with its own view, which ignored whether the request had ended. It went on counting bytes as the body that the
application had decided to omit.

**Fix.** A final response that precedes the request's last byte always announces a close, whatever the server said, and so does the proxy's own 502. The rest of the body is still forwarded.
Passing on only the server's header would have left the same leak behind a server that keeps its connection open. The test is whether the proxy has *read* the last byte. With "written",
an immediate 502 could race with the head of a GET and close a healthy connection.

We looked for other disagreements on where a request ends, and found two. A chunked request that also has `Content-Length`, or is HTTP/1.0, is now the last on its connection. And after a
chunked body without its final empty line, the next request passed as trailers; a request line there is now an error.

**Tests.** `plain_http::response_announces_a_close_if_the_end_of_its_request_is_uncertain` and `next_request_does_not_pass_as_trailers` fail on the old code.
`early_response_reaches_an_application_that_reads_after_its_upload` had asserted the head without the header, and now asserts the same bytes apart from it. Requiring it there failed
in 3 of 20 runs, since the proxy can read that whole upload before the response.

**After.** 0 of 40 fail, and none is misrouted.

**Cost.** One new local connection after each early response, on which an application must repeat what it had pipelined.

**An application that ignores the close** and omits its body still sent its next request as that body. We had thought that nothing tells the two apart, but time and form together do:
the first bytes of the body come after the response, and are a request line with an absolute `http://` URL. Both connections are now reset then (`next_request_does_not_pass_as_an_omitted_body`, which fails without the fix).
Dropping every late body would cut the uploads of servers that answer first. A real body of that form and timing gets a reset too.

An independent model's test found that a `CONNECT` in place of the omitted body still reached the previous server, since only `http://` URLs were recognized. It is now reset too, and the same test covers it.

**After a part of the body.** The next request can start at any offset of a read, since the proxy may still be behind on the upload. Once the close is announced, the proxy therefore searches the rest of the body for ` http://TARGET HTTP/1.x` or `CONNECT TARGET HTTP/1.x` and the end of that line. At first it knew fewer forms than the proxy serves, and an independent model's test passed with `HTTP://`, UTF-8, a long URL and a bare LF.
Our first version kept back the end of a read that could be the start of such a line. An independent model's test showed that a duplex exchange then hangs at any piece that ends with a space. The proxy now forwards those bytes, and remembers them. Checking only the start of each read would have missed a request that arrives together with body bytes.
Holding a suspect rest until the body proves complete fails for the usual case, a repeated `PUT` that is longer than any buffer.

`next_request_does_not_pass_as_the_rest_of_a_body` covers both forms, whole and in pieces. If the line spans two reads, its start can reach the server, but none of its headers.

Cost: only after an early final response. The body is searched byte by byte, and one that contains such a line, as a capture of a proxy's traffic does, is reset.
