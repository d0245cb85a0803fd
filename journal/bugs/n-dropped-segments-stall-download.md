# A steady download stalled for up to 13 s

**Found by** an independent model's test: 200 downloads through two guards of 20 Mbit/s, without a fault. During a gap, the exit's socket was empty and had dropped segments, and the server's had backed off 5 to 7 times.

**Cause.** A turn shrinks and locks a buffer before it reads it, and the kernel drops what arrives in that instant: 4 to 14 `TCPRcvQDrop` in runs with 100 downloads. The window then stays closed while the
backlog drains, and the retransmissions are dropped too (`TCPZeroWindowDrop`). A window update does not restart a sender that has timed out, so the stall is up to as long as the window was closed.
We inferred this from the counters, and captured no packets.

**Fix.** A backlog of over 17 kB gets a turn when half of it has drained, after at least 0.3 s. The other half then covers the server's backoff. We did not try again to exclude the drops,
[which failed before](../destination-windows.md). With [smaller windows after a surge](n-repeated-wake.md), five runs had none of the two kinds, so the result below does not isolate this rule.

**Result.** The reproduction script, 200 s each: gaps of 3.4 to 13.1 s in 2 of 2 runs before, and none over 1.5 s in 4 runs after.

**Test.** `a_backlog_outlasts_the_backoff_of_a_server_whose_segments_were_dropped` fails without the rule.

**Cost.** A few small turns for each backlog that drains.
