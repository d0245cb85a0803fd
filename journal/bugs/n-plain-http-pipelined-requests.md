# Pipelined plain HTTP requests were dropped when their application closed

Found by an independent model's test of the clients and connectors.

**How it showed.** An application wrote ten POST requests and closed. 40 of 200 arrived, against all over SOCKS5 and plain TCP.

**Cause.** The proxy forwards one request for each response. The first response drew a reset, and the first failed exchange ended the session with its unread input.

**Fix.** After the application has left, the same loop goes on forwarding, and discards responses instead of waiting for them. Waiting would have undone [F30](f30-abandoned-http-requests.md) for
a silent server. Requests for different servers still open one stream at a time. The loop stops if the application has been told `Connection: close`, since it may repeat those requests itself.

**Test.** `plain_http::pipelined_requests_reach_their_servers_after_the_application_has_left` fails on the old code. It has two servers, rejected requests between them, a close and a reset.

**After.** 200 of 200. **Cost.** These requests reach their server pipelined, so one that closes after each response handles only the first, as over plain TCP.

With a slow server and bodies of 8 kB, 200 of 200 arrived too. With 30 kB, 120 did, against 80 over plain TCP and 200 over SOCKS5 (one run each). Those requests exceed the receive buffer,
so presumably the first response makes the application's own kernel discard the rest.
A later run confirmed that: the proxy's TCP had acknowledged at most four of the ten at the close, and six arrived. When the application waited for all acknowledgements, 200 of 200 did.
