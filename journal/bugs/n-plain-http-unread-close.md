# The proxy's own `Connection: close` dropped a departed application's requests

Found by an independent model's test of the fix for [pipelined requests](n-plain-http-pipelined-requests.md).

**How it showed.** An application wrote ten requests and closed. If responses had an invalid header line, 20 of 200 arrived.

**Cause.** The proxy stops after it has announced a close, since the application may repeat the rest. It took a successful write for that announcement, but the first write to a closed peer succeeds.
Unclear lengths and early responses take the same path.

**Fix.** If the application's FIN precedes such a head, the close counts as announced only once its TCP has acknowledged the head. A half-closed socket does that, and a closed one answers with a reset.
We rejected forwarding in both cases, which could run a request twice.

**Test.** `announced_close_drops_pipelined_requests_only_if_the_application_can_read_it`. The script gives 200 of 200.

**Cost.** For a half-closed application, such a response's body waits for one ACK. An application that is still open when the head arrives counts as told, even if it never reads it.
