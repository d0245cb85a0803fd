# Datagrams bypassed the scheduler

**Found by** an independent model's test of the connectors. An exit with `bandwidth_rate = "2 Mbit/s"` sent 14 Mbit/s of one UDP flow. With 20 flows behind an uplink of 5 Mbit/s, another client's chat gained a median of 0.8 s.

**Cause.** A flow's stream ended in an in-process pipe, which is unpaced. Its task sent each datagram at once and charged it afterwards, as if it were an ACK. Such debt is bounded, so it slowed only the others.

**Fix.** The flow is the stream's destination (`FlowIo`). The worker parses the records and sends the datagrams when the scheduler selects the flow, which has the class of a server's socket.
A datagram is acknowledged once it has left or was dropped, so the client's window closes and the client drops the excess. The task only receives the answers and runs the timers. The records' format is unchanged.

| Option | Result |
|---|---|
| Pace the writes to the pipe, and keep the task | Rejected on paper. The engine would count record bytes, and an empty datagram has 2 of those but 42 on the wire. A late task would also send the whole pipe as one burst |
| A token bucket in the task | Rejected on paper: it has no priority, and knows no rate without `bandwidth_rate` |
| The worker sends | Chosen. The flow pays for its packets, with headers |

**That was not enough.** The chat still gained 62 ms (3 of 3 runs), from the fifth second on, with an empty FIFO. We had expected the flows to be bulk, because their circuit was.
But each flow got only 22 kB/s, so the client took it for a session and moved it to a circuit of its own, and it dropped the rest before any scheduler saw it. Twenty such low-rate flows filled that class.
A flow's only visible backlog is its queue at the exit. So the exit now classifies it as it does a local source: a queue that stands for 0.5 s makes it bulk.

**Acknowledgements cost more.** Datagrams now leave one at a time, so their acknowledgements no longer share cells. Those took 200 kB/s of the 625, and with 150 flows the exit refused new users for `interactive_load`.
While more datagrams wait, the exit now acknowledges after 4 KiB or 1 s instead of 2 KiB or 0.1 s.

**Results**, in real time on a loaded machine. The exit with the ceiling sends 2.0 Mbit/s. Behind the uplink of 5 Mbit/s, with 20 Mbit/s offered:

| Flows | The chat's added median, ms | Its slowest exchange, ms | Payload, Mbit/s |
|---|--:|--:|--:|
| 20, before | 792 | 978 | |
| 1 | 0, 6 | 24, 55 | 3.8, 4.1 |
| 20 | 0, 0, 6 | 43, 18, 97 | 3.1, 3.4 |
| 150 | 0, 10 | 42, 89 | 2.9, 3.3 |

The first figure of each cell is from before the last change. The runs with 6 and 10 ms shared their four cores with a compiler. A TCP upload has about 4.4 Mbit/s there.

Calls beside downloads are unchanged. `symmetric-50:call` has an excess p99 of 6.9 to 7.0 ms against 6.0 to 6.9 before, for its worst low-rate workload, in three seeds of virtual time on Linux 6.12.

One flow between namespaces, with 1,200 bytes and about 4,000 datagrams a second, in six alternating runs on a machine with a load of 50. The new build lacked link-time optimization, which the old one had.

| | Before | After |
|---|--:|--:|
| The exit's CPU time per datagram to the server, µs | 49 to 88 | 65 to 85 |
| From the server | 48 to 71 | 42 to 64 |
| Median round trip of an idle flow, ms | 1.2 to 1.8 | 1.4 to 2.4 |

The round trip was longer in each pair, by 0.1 to 0.6 ms. We did not separate the change from the build.

**Test.** `datagrams_and_their_headers_stay_within_bandwidth_rate` fails without the fix.

**Limits.** UDP has no round trip that would reveal a server on the exit's LAN, so datagrams to one count toward the uplink. Answers are not paced by the downlink, since only closing a flow can slow its server.
