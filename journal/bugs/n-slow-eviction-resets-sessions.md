# The eviction of slow streams closed small sessions first

**Found by** an independent model's test of that eviction, which keeps stalled uploads from making an exit refuse others.

**How it showed.** Beside such uploads at an exit with 16 MiB, 12 of 12 sessions of a suspended client were reset after 15 s. Each held about 300 bytes.

**Cause.** Streams were closed in the order of their last 32 KiB of progress, which a chat may never make. The other two evictions close small holders last; this one did not.

**Fix.** It skips holders of less than 20 KiB.

**Test.** `a_small_session_is_not_evicted_in_place_of_a_slow_upload`. Without the fix it counts two evictions instead of one.

**Cost.** Small stalled streams can again keep an exit above 75% of its memory, as idle ones can.
