# An upgrade of a full exit stalls its streams for over a second (K22)

**Found by** an independent model's test of upgrades. With 150 downloads at 10 Mbit/s, downloads and chat stalled for 3 to 8 s.

## The part that is fixed

Inherited transfers started as idle, so all their windows opened at once without a lease. [K3](k03-lasting-congestion.md) has that fix. The case's longest gap fell from 3.6 s to 1.05 to 1.3 s.

## Where the rest goes

One run of `upgrade:full-exit`, with 250 downloads in virtual time on Linux 6.12. Its longest gap was 1.18 s, and chat's excess p99 1.6 s.

| Time from the upgrade | The exit's line | Downloads |
|---|---|---|
| The 0.4 s before it | Full | Each waits up to that long for its next cell, as always at a full exit |
| 0 to 0.35 s | The downlink is full of new links and circuits. The uplink is 10 to 15% used | None moves |
| 0.35 to 0.9 s | The uplink is full | They resume, half of them by 0.75 s |
| 0.6 to 1.1 s | The downlink's FIFO holds up to 83 kB, or 66 ms | Some have a second gap of about 1 s, which we did not trace |

The first three rows add up to 1.3 s for a stream that was served first before the upgrade, and is served last after it.

**The second gap**, of up to 1.9 s, is the wait for a turn. A later trace shows link input at 0.6 to 1.1 MB/s from 0.5 to 2.3 s after the upgrade, against 0.12 MB/s before it. That is about 6 kB for each stream,
probably for standbys and further builds beside the resumes. Turns get their least 12% for a second of that, and a larger share would only lengthen the queue. The clients would have to defer those builds.

## Options, none of them built

| Option | Verdict |
|---|---|
| Serve the streams in the order of their last cells | It would save up to 0.4 s. But the clients' resumes set the order, and the saved state has no such time |
| Smaller first cells for resumed streams, as in a surge | It would shorten the third row. That is a change to the scheduler's floor |
| Keep links and circuits | [Rejected](../upgrades.md): it risks repeating a nonce |

## Test

`inherited_transfers_continue_only_by_leases` covers the fix. The bug is open, and `upgrade:full-exit` is expected to fail P4.

Cost: not measured by itself. By the code, inherited transfers wait for a lease where they started at once; the longest gap of `upgrade:full-exit` still fell, from 1.7 to 2.1 s to 1.2 to 1.5 s.
