# Chat behind four seconds of queue waits longer than over plain TCP (open)

**Found by** the check of the failover promises (finding 17). Other programs' uploads keep a client's FIFO of 4 s full. Chat's added p99 is over twice that of plain TCP in about half of the runs of `bloated-client-line`.

**Cause**, by calculation. A request of 300 bytes and its receipt take two cells, and the link also carries 12 heartbeats in each round trip. So a link needs about ten segments per round trip, where a plain connection needs two.
The FIFO's losses leave it a smaller window for many round trips, and each loss holds up all of its streams.

**Attempts.** [Earlier ones](../failover.md#a-line-with-four-seconds-of-queue) delayed receipts and used linear timeouts.
We then wrote at most one segment beyond such a link's congestion window, instead of 16 KiB. Messages then wait in the daemon, where they share cells.

| Seeds 8301 to 8305 on Linux 6.1 and 6.12 | As it is | With the attempt | Plain TCP |
|---|---|---|---|
| Added p50, median of the runs | 5.1 s | 4.0 s | 3.9 s |
| Added p99, median and worst | 18 s, 34 s | 17 s, 52 s | 8.3 s, 31 s |
| Runs with over twice plain TCP's p99 | 6 of 10 | 6 of 10 | |

The tail did not change, so we did not keep it. We suspect repeated timeouts of 5 s and more, which no packing shortens. One run without the attempt also had a false teardown.

**Test.** `bloated-client-line` is an expected failure of `scripts/check-promises`.
