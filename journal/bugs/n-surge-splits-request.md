# A surge made a busy server reset requests

**Found by** an independent model's test of streams. 200 downloads started together from a server with a listen backlog of 16, at an exit with the privilege.
355 of 800 were reset after the proxy's success reply. Plain TCP lost none of 400.

## Cause

A withdrawn window reaches the server only in a segment that follows new data, so the request's first byte leaves alone. The server had answered with a SYN cookie and dropped the handshake's ACK, so it had no connection.
Only a segment at the first byte carries a valid cookie, and the server reset the second one.

## Fix

If the server has acknowledged nothing but the SYN, the rest of the request waits for the ACK of its first byte. No event reports that, so a timer checks after a round trip, and then at a quarter of the time that has passed.
The window's restoration waits too, because its ACK would draw the same reset.

We first left the wait to Nagle's algorithm, which needs no timer. 114 of 400 requests were still reset, probably because a tail loss probe sends unsent data whatever that algorithm says. With the timer, none of 400 was.

## Test

`surge_of_requests_reaches_a_server_that_has_dropped_the_handshakes_ack`. Without the fix, nearly all of its 300 requests are reset.

## Cost

In a surge, a connection's first request takes one more round trip to its server.
