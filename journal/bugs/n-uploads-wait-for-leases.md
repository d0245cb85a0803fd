# Simultaneous uploads reached their servers after 1.4 s (open)

**Found by** our sweeps: in `shared-transfers:crowded` the exit had the first bytes of 50 uploads at once, and the last server got its first after 1.4 s.

**Cause.** An exit holds a stream's first write until its downlink has room for a first flight of the answer. An unmeasured exit assumes 500 kB/s, so it released one write every 28 ms. An upload has no answer that would return its lease.

**Attempt.** A held request that had grown beyond 4 KiB took no lease. We assumed that it is answered only at its end. The commit is "Lease no answer for an upload".

| Longest gap in ms, virtual time, two seeds | Without it | With it |
|---|---|---|
| `shared-transfers:crowded` | 1,341, 1,348 | 668, 673 |
| `shared-transfers`, with 20 uploads | 805, 809 | 404, 408 |

**Why it was undone.** An independent model's test sent 60 requests of 4,500 bytes to servers that answer 14 kB at once and close with unread input, as one does that rejects a POST.
The answers overflowed the exit's FIFO, and 14 to 46 replies were cut, against none before. Any first write can cause such a reply, however long its request, and data ranks above P4.

**Not tried:** returning a lease once the server has acknowledged more of the request without an answer. Servers that answer a little later would then answer together.

**Test.** `shared-transfers:crowded` is expected to fail.

Cost: none remains.
