# F2: the client discarded acknowledged bytes if the application wrote

**Found by** an independent model's test of streams: a reader at 20 kB/s wrote 32 KiB after a server's reset, and lost the rest of its reply.

**Cause.** 24 KiB of unread input were taken for a writer that is blocked and will never read. Its data was dropped 3 s after the failure.

**Fix.** The input is read and discarded, so no writer blocks, at both ends. See [the rules for stream ends](../stream-ends.md).

**Test.** `receiver_that_writes_before_it_reads_is_not_blocked`. It failed before the fix.

**Results.** The reproduction script: 6 of 6 truncated before, 0 of 6 after.

**Cost.** A writer that never reads gets its reset after 15 minutes.
