# F6: a closed upload was truncated while its server read slowly

**Found by** an independent model's test of streams: at 3 kB/s, 500 kB ended after about 80 s.

**Cause.** The client's probe drew a reset from the closed application. The far end then gave the server 3 s per write, but a slow reader's window opens only every 20 to 40 s.
The same 3 s lost a short message on a slow line (finding 22 of the release's promise check).

**Fix.** The far end waits for 15 minutes without progress, and counts what the server's TCP acknowledges as progress. See [the rules for stream ends](../stream-ends.md).

**Test.** `paused_receiver_gets_all_that_a_departed_sender_has_written`, and `abandoned_upload_is_released_after_fifteen_minutes_without_progress`, in which 1,000 bytes restart the timer. Both failed before the fix.

**Results.** The reproduction script: 12 of 12 truncated before, 0 of 12 after.

**Cost.** An upload whose server never reads stays for 15 minutes; for 60 s at a far end that is short of descriptors.
