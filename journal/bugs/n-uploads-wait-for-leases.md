# Simultaneous uploads reached their servers after 1.4 s

**Found by** our sweeps: in `shared-transfers:crowded` the exit had the first bytes of 50 uploads at once, and the last server got its first after 1.4 s.

**Cause.** An exit holds a stream's first write until its downlink has room for a first flight of the answer. An unmeasured exit assumes 500 kB/s, so it released one write every 28 ms. An upload has no answer that would return its lease.

**Fix.** A held request that has grown beyond 4 KiB takes no lease. It is answered only at its end, and has itself been spaced by the same downlink.

| Longest gap in ms, virtual time, two seeds | Before | After |
|---|---|---|
| `shared-transfers:crowded` | 1,341, 1,348 | 668, 673 |
| `shared-transfers`, with 20 uploads | 805, 809 | 404, 408 |

**Test.** `simultaneous_uploads_wait_for_no_answers`. Without the fix, 47 of its 50 uploads are still held after 200 ms.

Cost: by calculation, simultaneous requests of over 4 KiB with large answers can bring 3.5 times their own size into the downlink at once.
