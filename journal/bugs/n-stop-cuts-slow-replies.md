# A stopping service cut finished replies that were being read

**Found by** an independent model's test of the clients. One visitor fetched 40 replies of 200 kB in parallel. The server had closed them all, and 2 s later the host got SIGTERM.
In five runs, 1 to 44 replies were reset 6 to 13 s after the stop, although each received data at least every 1.3 s.

**Cause.** The fix of K30 let a download outlast the 5 s of a stop while its *acknowledged* offset advanced. A receiver acknowledges after 32 kB at the earliest, or after 10 s, so a download of under 6 kB/s looked stalled.
Its FIN was still in the server's send buffer, so it did not count as a finished reply either.

**Fix.** The *sent* offset counts. Credit limits it, so a visitor that does not read still loses its stream after 5 s.

**Test.** `many_slow_replies_outlast_a_stop`, which fails without the fix. Its first version passed either way: replies of 60 kB fit the host's receive buffer, together with their FIN.

Cost: a stop beside a download whose reader has just paused lasts until its window is full, within the same 25 s.
