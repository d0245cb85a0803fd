# An exit read far past its quota, and its clients named a false cause

**Found by** an independent model's test. With 20 servers that sent without reading their uploads, an exit of 100 Mbit/s was 104 to 220 MB over its quota after 30 s (3 runs).
The client blamed "a restart, suspend or outage" for the resets.

**Cause.** The relay told the data path of its quota only by a resume timeout of zero. That gave the reason `ResumeTimeout`. And a failed stream that still owes its server data
discards the server's output, up to 16 MiB without progress, so that a server that is blocked in a write can go on to read.

**First fix.** The data path knows that the quota is used up. It then discards nothing, and gives the new reason `Quota`. We rejected closing every socket at once, since a server that merely pauses would lose accepted bytes.
Afterwards the excess was 1.9 and 1.5 MB, and 0.8 MB with servers that read (one run). The independent control without uploads had 0.7 to 2.6 MB. That is up to 0.1 s of traffic on an overloaded host, not the documented 40 ms; we did not trace it.

**That lost data.** A server with unread output was reset after 60 s without progress. Another model's test showed that one which wrote 5 bytes and paused for 75 s, or answered each kB with 30, got 50 to 63 kB of a complete upload of 200 kB (5 of 5).

**Fix.** The exit discards 64 kB/s per worker, and has the usual 15 minutes. Both servers now get all 200 kB, and the first script ends 3.2 MB over its quota (one run each).

**Cost.** Servers that keep writing can take 58 MB per worker beyond the quota in 15 minutes, and more while they keep reading.

**Tests.** `exit_without_quota_reads_slowly_from_a_server_and_keeps_its_data` bounds the rate on both sides. It replaces the first fix's test, which required the loss. A new assertion in `exit_that_uses_up_its_quota_resets_both_applications` failed before.

## Many servers shared that rate, and lost their uploads

**Found by** a model's reading of that fix, and then shown on real daemons. Forty servers each wrote 4 MB before they read a finished upload of 200 kB. That takes about half an hour at 64 kB/s, so the exit reset all of them after 15, and they got only 89 to 127 kB each.
With quota left, all 40 got it within 91 s. An exit with a slow line had the same flaw, at a quarter of its rate.

**Fix.** The 15 minutes start anew whenever the rate limit leaves a server's output unread. A server that has written 16 MiB without reading still gets no more time. All 40 uploads then arrived, the last after 28 minutes (one run).

**Test.** `drain_does_not_time_out_while_the_discard_rate_blocks_the_server` fails without the fix.

**Cost.** The excess over the quota is still 64 kB/s per worker, but can last until each such server has written 16 MiB.
