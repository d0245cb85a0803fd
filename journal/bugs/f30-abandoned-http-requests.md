# F30: abandoned plain HTTP requests stayed open

Found by an independent model's test of the clients and connectors.

**How it showed.** 40 of 40 requests to a silent server were open 160 s after their applications had closed or reset, with three descriptors each.

**Cause.** hyper did not read the application's socket during a response, and no keepalive was set.

**Fix.** The proxy watches for a reset throughout, and forwards the application's FIN, as SOCKS does. A server may ignore that FIN, or it may be hidden
behind a pipelined request or a blocked upload. So keepalive is on whenever the socket has an end of file or unread bytes. It is off otherwise, because
an application's host may be suspended. Treating every FIN as a close would be shorter, and would cut the response of an application that half-closes.

**Tests.** `plain_http::silent_server_learns_that_the_application_has_left` and the slow
`abandoned_request_is_released_and_a_half_closed_one_is_answered` fail on the old code.

**After.** 0 of 40 after 1 s. With a server that ignores the FIN, the slow test takes 65 s.

**Cost.** A server that abandons a request at a half-close now does so through the proxy too, as it does over plain TCP.
