# The plain HTTP proxy rejected or changed valid messages

Leads from an independent model's test of the clients and connectors.

**How it showed.** 400 for `"` or `<` in a query, 502 for over 100 response headers, dropped trailers, and `Connection: keep-alive` on a
close-delimited response to HTTP/1.0.

**Cause.** Each message was decoded into hyper's types and encoded again, with their limits.

**Fix.** Since [F7](f07-plain-http-data-before-reset.md), a path and a body pass unchanged, with chunk extensions and trailers, and so do 1xx responses. Only a head's
size is bounded: 64 KiB for a request, CONNECT too, and 512 KiB for a response.

**Tests.** `plain_http::unusual_messages_pass_unchanged` and `response_says_whether_the_connection_stays_open` fail on the old code. The first stops there at
the query, so we did not see the header count and the trailers fail by themselves.

A model that tested the change reported two more. Chunks with bare LF line ends were reset, and now pass (`finds_the_end_of_a_body_however_it_is_split`). A request's
`Connection: close` was dropped, so a server that needs it to end its body hung; it is now forwarded. `plain_requests_on_one_connection_reach_their_own_hosts_without_proxy_headers`
had asserted its absence, and now asserts its presence.
