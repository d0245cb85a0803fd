# F37 and F38: a slow disk suspended the quota, and a stalled one the directory

Found by an independent model's test of the operator's tools.

**How it showed.** With 2 s per `fsync`, a relay used 1,185 MB of a quota of 50. With one stalled `fsync`, an authority signed nothing and a relay downloaded nothing, while their
gauges showed fresh lists.

**Cause.** Each loop awaited its own write. The gauges were set by the loop that had stopped.

**Fix.** The data directory writes in the background, with one thread per unsaved file and only the latest content kept. That covers the quota, the lists, the relays'
histories (written under a lock that a request also takes), successors (likewise) and a client's guards. One thread for all files would let the lists delay the quota. The gauges are
computed at the scrape. A reload reads its files on a thread of its own, and again in the foreground only after an error, when it may need the reserved descriptors. An exit of the
process waits 15 s for the disk, or 1 s after SIGINT; Tokio's blocking threads would have held it without a limit.

Two reads stay on the control thread: the start, and an exit's `stat` of `/etc/resolv.conf` and `/etc/hosts`, with a read after they change.

**Tests.** Both tests of `stalled_disk`, and `reload_that_waits_for_the_disk_stops_nothing`, fail on the old daemon. `strace` holds a stalled thread even after SIGKILL, so the tests end
the tracer first. Their first version looked for a temporary file as the sign of a write, and never saw one.

**After.** 56 and 63 MB of 50 in the reproduction script and its control, at loopback speed. The authority and the relay have fresh lists.

**Cost.** The saved count no longer bounds the traffic: a crash on a slow disk forgets what was relayed since the last completed write.

## The quota's excess

The records have 4.5%, and 245 MB of 200. Measured again on a release build, the excess was 19 MB at 1,423 MB/s, which is 13 ms of traffic, and 0.28 MB at 14 MB/s, which is 21 ms (one run each).
Both are within the documented 40 ms, so nothing was changed.

A later test saw [0.1 s](n-exhausted-exit-keeps-reading.md) on an overloaded host. With eight downloads through a middle or an exit, at 26 to 890 MB/s, twelve more runs gave 11 to 36 ms.
The data path publishes its counters every 20 ms and the quota reads them every 20 ms, and a thread that waits for a core adds its wait. No margin bounds that, so the manual now gives both figures.
