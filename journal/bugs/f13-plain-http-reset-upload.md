# F13 in the plain HTTP proxy: a reset upload ended cleanly at the server

Found by an independent model's test of the clients and connectors.

**How it showed.** 10 of 10 uploads that their application reset ended in an end of file.

**Cause.** The proxy's internal socket was always closed with a FIN.

**Fix.** That socket has a zero linger time from its start. It sends a FIN only for the application's own FIN, or between requests. When the
application fails, the proxy first forwards what it had sent, and gives up after 15 minutes without progress.

**Tests.** `plain_http::reset_upload_reaches_the_server_as_its_data_and_a_reset` fails on the old code. The unit test
`close_waits_for_a_paused_peer_unless_it_is_bounded` covers the bound.

**After.** 0 of 10. **Cost.** None measured.
