# Fewer heartbeats within the same five seconds

## Problem

A link with a circuit carried a heartbeat every 0.4 s in each direction, and an ACK for each: ten packets a second, or 395 bytes/s each way.
That was 19 packets a second for a client with one idle session, 42% of the load in `shared-line`, and by a prototype's model 11.5% of the line of a 10 Mbit/s middle among a million clients.
[Slow heartbeats on idle links](idle-circuits.md) had broken P2 for standbys.

## Where the five seconds went

The worst case is a relay whose input is cut, and two more that each fail just before their stall notice. With *I* between heartbeats:

| Term | Before, s | Now, s |
|---|--:|--:|
| The cut relay's TCP sends one more heartbeat | 0.45 | 0 |
| Two notices that are never sent: *I* plus a margin each | 1.10 | 1.70 |
| The last link's timeout: *I*, a tolerated pause of 2 s, and a margin | 2.75 | 3.00 |
| Three timers wait for the link's next visit, or now the next tick | 0.30 | 0.06 |
| The path | 0.20 | 0.20 |
| **Sum** | 4.80 | 4.96 |

So *I* counted four times, and the visits took as long as another interval. Three changes follow from that, and every link keeps the same guarantee.

| Change | Its own gain, by calculation |
|---|---|
| **A missing ACK counts like a missing heartbeat.** The cut relay's neighbour sees that its own heartbeat stays in the send queue, an interval before the other's stop | *I* counts three times: 25% fewer packets |
| **Links have timers.** A heap holds one entry for each link, which is corrected only when it reaches the front | *I* grows by 80 ms, and its lateness falls from 100 to 20 ms |
| **The initiator answers the acceptor's heartbeat at once**, so the answer carries the ACK | Three packets instead of four, and 21% fewer bytes |

The roles are fixed, and the initiator's own timer is 40 ms longer. With equal timers and no roles, two heartbeats that have crossed once keep crossing.
The acceptor leads because a client then wakes once for each guard and interval.

A client's link does without the first change. Its failure is not a relay's, and each packet lost toward it would start probes on a line that may already be full.
On other links it counts only once the peer has stopped writing, as a cut peer's TCP does within a timeout. Without that condition, [congestion lasted longer](retry-budget.md#returns-and-notices-kept-the-line-full).

## Not built

| Option | Reason |
|---|---|
| Only the timers and the answers, with *I* = 0.5 s | 37% fewer packets for less code, but the middle above stays at 7.3% |
| A relay forwards a heartbeat when one arrives, so that the intervals of a chain do not add up | It needs links with a single circuit, and shows an observer which two links that circuit joins |
| The middle leads on both of its links, which needs no look at the send queue | Two relays can be each other's middle on one link |
| Omitting the last ACK | Linux delays an ACK by at most 200 ms |

**The limit.** Evidence of a relay three links away is up to 3 *I* old, and must survive a pause of 2 s. So *I* cannot exceed 0.93 s even without any margin, and only a shorter tolerated pause would save much more.

## Cost

A link to a paused relay closes up to 0.25 s later, and the first notice comes 0.3 s later. Streams with data move by their own probes, so they do not wait for either.
Two pauses of 2 s with no time between them are tolerated with 40 ms to spare, instead of 150.

## Results

Nine relays and a client with one idle session on loopback, over 30 s, in one run each. Bytes include 66 of headers for each packet.

| | Before | After |
|---|--:|--:|
| The client's packets a second, in both directions | 19.5 | 8.7 |
| A relay's link: packets a second | 10.5 | 4.4 |
| The same: bytes a second sent | 419 | 188 |

In the prototype's model, the 10 Mbit/s middle has circuits on about 350 of its 1,700 links. By calculation, their heartbeats now take 5.0% of its line. That is at the target, with nothing to spare.

Virtual time on Linux 6.12, one run each:

| Scenario | Before | After |
|---|--:|--:|
| `fault-chain`, `fault-chain-one-way`: the slowest teardown, s | 3.7, 3.4 | 3.7, 3.5 |
| The first 44 s of `failover`: added p99, ms | 241 to 251 | 241 |
| `shared-line`: use of the line without a fault | 55% | 44% |

That run of `failover` had one gap of 869 ms, like those [after a return](home-routes.md#a-fault-soon-after-a-return).

On three later seeds, the first 30 s added 239 to 247 ms. One of them had a gap of 1.95 s: a download that had returned 0.9 s before a pause moved to the standby through the paused middle. Moves do not depend on heartbeats.

An independent model's test ran 111 random chains of three faults, with one-way cuts, on idle and busy links. The slowest teardown took 4.4 s, and none of 180 pauses of 2 s caused one.

**A side effect that we did not trace.** A download beside over a hundred evicted uploads had taken up to 1.8 times as long, for some numbers of uploads.
With this change it took its usual time for all 14 numbers from 105 to 180 that we tried, so its test now has to pass.

## Packets by kind on a mostly idle network

[Large runs](network-time.md) suggested that heartbeats are most of the packets. We counted over 20 s on a generated network of 34 relays and 100 clients, with an exchange every 5 to 15 s and no transfers. One run in real time:

| A second | Relays | Clients |
|---|--:|--:|
| Writes to sockets | 1,203 | 312 |
| Of those, only a heartbeat | 1,022 | 276 |
| TCP segments sent | 2,795 | 517 |
| Wake-ups | 3,154 | 537 |

So heartbeats are 86% of the writes. With their ACKs they are about 1,950 segments, or 59%, by calculation. The rest includes the harness's reads of metrics, and directory updates, which are far more frequent on so small a network.
The relays took 0.43 core, or 136 µs for each wake-up, and sending was 9% of the daemons' CPU time. **The cost is that of waking a virtual CPU, not of the packet.**

We found no further cut within P2, and built none:

| Option | Reason |
|---|---|
| An interval of 0.93 s, the limit above | It saves 24%, and leaves no margin for the path or for [late hosts](late-hosts.md) |
| A longer interval on links with only standbys | It breaks P2 for those, and a client now builds its third circuit when such a link is overdue |
| Heartbeats that leave early, to share a wake-up | A relay here woke 93 times a second, and at most about 15 of those were its own heartbeats' timers. It would send more packets |
| All relays beat at common phases of the wall clock: toward middles, from middles, then toward clients | The three intervals of a chain would no longer add up, which allows about 1.7 s, by calculation. But it needs clocks within 0.1 s, sends all of a relay's heartbeats in one burst, and does not fit the longer circuits of services |
