# What a probe measures

[The estimator](uplink-estimator.md) assumes that a probe waits in one FIFO behind all bytes charged before it. Several
misses that looked like faults of its rules were cases in which that is false. We found each by plotting every sample.
The changes are in `d057be3` and `b3dccbe`. Figures are single runs.

## Single segments

Linux delays the ACK of one segment by 40 ms, and up to 200 ms (`tcp_send_delayed_ack`). We had discarded such samples
between 3 and 50 ms. A relay that writes one cell to each of many links was therefore blind to the queues that matter, and
[believed the longer delays](cold-start.md).

| Option | Cost |
|---|---|
| Pad a probe to two segments | Up to 400 probes a second would take over 4 Mbit/s |
| `TCP_QUICKACK` after every read | A system call and a packet for each read |
| **A one-byte `AckRequest` frame in a probed write** | The same, but at most 400 times a second for each sending worker |

Only the last was built. By itself it cut the time at the initial rate under a 30 ms foreign delay from 4.5 to 1.2 s, and
it removed three rules about when to trust small probes. The peer's event loop is now part of these samples.

It also made the estimate too high: a small probe needs fewer of a shaper's tokens than a bulk write, and so proves more
than the link rate. A 600 kbit/s client went from 81 to 118 ms of added p99. With the difference subtracted, it has 73 ms.

## A write that leaves in two parts

If the congestion window admitted only the first segment, the clock started with the second and stopped at the ACK of the
first. That gave delays of zero in the middle of a queue, mostly in slow start. It mattered once a single sample could end a
pulse: 10 Mbit/s relays estimated 15 to 21 and filled their FIFOs. After the fix the highest estimate in two runs was 13.

## A shaper on the relay's host (finding 8)

TCP Small Queues and autocorking keep that FIFO near 8 ms, and the rest waits in the sockets. A probe on one socket
overtakes the bytes in the others, so the lowest octile saw 3 to 8 ms, and the spread passed for jitter. Each sample now
includes the bytes that the host holds back in all probed sockets.

| Samples count | Worst added p99 of nine periods, ms |
|---|---|
| The probe's own wait in its socket | 121 |
| The held bytes instead | 184, with five periods missed |
| Both | 37 |

A later run, on cores shared with another measurement, had 84 and 85 ms for the first 14 kB burst after two pauses
(finding 14), and 103 ms in a period that was invalid for lateness.

## Destinations (finding 21)

Uploads to a server on the LAN raised a 30 Mbit/s exit's estimate to over 200. Their bytes counted, and their samples
hid the links' queue. A short RTT alone does not identify them, because behind a shaper on the host they do share the queue.

So a destination under 1 ms is exempt from the pacer, unless its RTT is raised in most writes made while the links see a
queue. Our first rule paced all of them for a minute after one such write. It failed in the scenario with a stopped reader,
whose delayed ACKs probably triggered it (61 ms). With the majority, added p99 fell from 56 and 28 ms to 15 and 21 ms. An
exit whose local server does share the bottleneck has 8 ms, against 9 before. The run on shared cores gave 63 (invalid) and 44 ms.

No destination carries probes any more, since a socket that connects during a queue has that queue in its `min_rtt`. An exit
with only uploads times its credit frames instead. One upload still filled 95% of a 50 Mbit/s link.
