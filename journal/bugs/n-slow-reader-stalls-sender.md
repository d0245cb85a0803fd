# A reader that slowed down stalled its sender for minutes

**Found by** a model that tested the fixes of F1 to F14. After 30 MB read quickly and then 3 to 64 kB/s, a server's 60 s send timeout expired, and a sender
that had closed lost its last 3 MB. Plain TCP showed neither.

**Cause.** The stream's window had grown to megabytes, and fell to its target at once. No credit followed until the whole backlog was read, so the sender
saw a zero window throughout. Linux aborts a closed socket after about 340 s of that.

**Fix.** A window above its target returns most of what is read as credit: 63/64, or half if the stream exceeds its share of the memory.

| Returned | Servers that timed out, at 16 to 128 kB/s | Longest wait at 40 and 64 kB/s |
|---|--:|--:|
| Nothing | 10 of 10 up to 64 kB/s | Over 60 s |
| 7/8 | 3 of 12 | 17 s to over 60 |
| 63/64 | 1 of 12, at 16 kB/s | 11 to 28 s |
| Plain TCP | 0 of 12; 30 and 57 s at 16 kB/s | 8 to 22 s |

At 16 kB/s plain TCP is itself near that timeout. We suppose that 7/8 fell just short of the free space at which Linux wakes a writer, and so took two of the reader's window steps.
With 7/8, closed senders lost nothing in 6 of 6 transfers at 3 to 16 kB/s, against 10 of 12 truncated.

**Test.** `sender_keeps_moving_after_its_reader_has_slowed_down`. Before the fix the sender wrote no byte in 20 s.

**Cost.** A slow reader keeps its large window until memory is needed.

## A pause when memory becomes short

Two changes of the write path each made `a_slow_reader_beyond_its_memory_share_returns_most_credit_to_its_sender` fail, only because they left the server's send buffer fuller.
A part of that buffer is exempt from the account, and the part shrinks from 128 to 16 KiB with the spare memory. The count of flushed bytes was net of it, so it ran up to 112 KiB ahead,
and the sender of a 30 kB/s upload got no credit for 3 s. The first time, we removed the trigger and left the cause. Flushed bytes are now counted from the whole buffer.
