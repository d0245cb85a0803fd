# An invalid header line dropped pipelined requests

**Found by** an independent model's test of [the previous fix](n-plain-http-unread-close.md).

**How it showed.** An application wrote ten requests and closed 50 ms later without reading. With a space in a response's header name, 20 of 200 arrived.

**Cause.** Every invalid line made the proxy announce a close, after which it forwards nothing.

**Fix.** Only a line that a lenient parser could take for framing does so: one that starts with a control byte or `HTTP`, or whose name has `length`, `transfer` or `connection` among its letters.

We rejected forwarding the rest when the application later resets. It may have read the announcement and abandoned only the body, and would then repeat those requests.

**Tests.** `invalid_header_line_that_cannot_affect_the_length_drops_no_pipelined_request`. Two earlier tests now use lines that can affect the length. The script gives 200 of 200.

**Cost.** None measured. An application that is still open when a necessary `Connection: close` arrives counts as told, as the manual says.
