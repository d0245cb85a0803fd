# The eviction of slow streams closed small sessions first

**Found by** an independent model's test of that eviction, which keeps stalled uploads from making an exit refuse others.

**How it showed.** Beside such uploads at an exit with 16 MiB, 12 of 12 sessions of a suspended client were reset after 15 s. Each held about 300 bytes.

**Cause.** Streams were closed in the order of their last 32 KiB of progress, which a chat may never make. The other two evictions close small holders last; this one did not.

**Fix.** It skips holders of less than 20 KiB.

**Test.** `a_small_session_is_not_evicted_in_place_of_a_slow_upload`. Without the fix it counts two evictions instead of one.

**Cost.** Small stalled streams can again keep an exit above 75% of its memory, as idle ones can.

## Feeds with a backlog

A later independent model's test pushed 500 bytes a second to each session during a suspend of 30 s. Their buffers passed 20 KiB, and 6 of 30 were reset 7 s after the client had returned, while their data only awaited a lazy acknowledgement.

**Fix.** A higher exemption would only move the threshold, and let more memory keep admission refusing. So the order changed: transfers first, then small send buffers with unsent bytes, then those that are completely sent.
Within a kind, the time without progress counts only as far as the oldest byte has waited.

**Result.** 3 of 12 sessions were reset before, and 0 of 30 after. Beside 300 stalled uploads, another user still got no refusal in 130 requests.

**Test.** `a_feed_with_a_backlog_is_not_evicted_in_place_of_a_slow_upload` counts two evictions without the fix.
