# F13 in the plain HTTP proxy: a reset upload ended cleanly at the server

Found by an independent model's test of the clients and connectors.

**How it showed.** 10 of 10 uploads that their application reset ended in an end of file.

**Cause.** The proxy's internal socket was always closed with a FIN.

**Fix.** That socket has a zero linger time from its start. It sends a FIN only for the application's own FIN, or between requests. When the
application fails, the proxy first forwards what it had sent, and gives up after 15 minutes without progress.

**The first fix was incomplete.** Its test failed in 2 of 7 runs on two cores: the server had the head, but not the body. The data path discards the
input of an application that is reset before its stream has opened, since that one has had no reply. A plain HTTP application gets no such reply, and the proxy has
accepted its bytes. The internal stream now reports its opening with an empty line, and the proxy resets it only after that.

**Tests.** `plain_http::request_that_is_reset_before_its_stream_opens_still_arrives` fails on the first fix.
`reset_upload_reaches_the_server_as_its_data_and_a_reset` fails on the old code. The unit test
`close_waits_for_a_paused_peer_unless_it_is_bounded` covers the bound.

**After.** 0 of 10. **Cost.** A request that its application abandons at once still reaches its server, as over plain TCP.

A model that tested the change found 8 of 8 abandoned, blocked uploads open after 23 minutes: the proxy waited for a stall twice, and then the far end once. The proxy now waits
once, which left 30 minutes, because the far end could not know of that wait. So the proxy also tells the data path at once that its application has gone. The stream then
sends `StopSending` while it still takes the proxy's bytes, and the two timeouts run concurrently. The protocol is unchanged.
Tests: `upload_is_released_fifteen_minutes_after_its_application_stops_receiving` (simulated; both ends remained without the fix) and
`plain_http_reports_the_departure_of_an_application_whose_upload_is_blocked`. We did not run the 15 minutes on real processes.
