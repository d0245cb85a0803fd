# F1: a paused download lost its tail

**Found by** an independent model's test of streams: a pause of 100 s lost up to 4.7 MB, without a fault.

**Cause.** The far end's keepalive probed a server that had sent its FIN and closed. After 60 s that kernel answers with a reset. The stream then counted as failed,
and a failed stream that had not moved for 60 s was discarded.

**Fix.** A failed socket's unread input has no timeout, and a server is not probed after its FIN. See [the rules for stream ends](../stream-ends.md).

**Test.** `paused_receiver_gets_all_that_a_departed_sender_has_written` and `application_may_pause_for_an_hour_after_its_server_has_left`. Both failed before the fix.

**Results.** The reproduction script: 10 of 30 truncated before, 0 of 30 after.

**Cost.** A server that half-closes is no longer probed, so a firewall may forget that connection while it idles.
