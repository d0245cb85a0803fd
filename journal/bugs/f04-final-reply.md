# F4: an absent client lost a server's final reply

**Found by** an independent model's tests of streams and faults, and in part by finding 23 of the release's promise check: 60 to 100 s of outage lost a reply whose server had closed.

**Cause.** The keepalive's reset of [F1](f01-paused-download.md), and three exceptions to the resume timeout: 60 s for failed streams, for those that had both ends of file, and for transfers.

**Fix.** The exceptions are gone. 60 s remain only where nothing can be lost but a reset, which an unknown token also gives, and for an open that the client never confirmed or used. See [the rules for stream ends](../stream-ends.md).

**Test.** `last_message_and_its_end_or_reset_survive_an_outage` and `reply_to_a_half_closed_request_survives_an_outage`. Both failed before the fix.

**Results.** The two reproduction scripts: 9 of 9 and 15 of 15 lost before; 0 of 9 and 0 of 15 after, also with the endpoint cut.

**Cost.** A finished stream whose last acknowledgement is lost stays until the resume timeout, now at an exit too.
