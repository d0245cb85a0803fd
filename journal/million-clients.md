# One relay's share of a million clients

**Problem.** A network like Tor's has 9,400 relays and 3 million clients. By calculation, heartbeats would take up to 16% of a slow relay's line at a million, and exits would be full at 710,000.
Nothing had been measured at that size. The targets are the promises, liveness traffic under 5% of the line, and exits for 1.5 million clients.

**Method.** `million-guard`, `million-middle` and `million-exit` give one relay the links and circuits that a prototype's model assigns to it. Each client holds one circuit with a stream and three
that count as a tenth. Nearly every circuit has links of its own. The case `quiet` has the same circuits without traffic, so its use of the line is the liveness traffic.

| Relay | Links; those with circuits | Circuits | Excess p99; added p99, ms | Longest gap, ms | Liveness, uplink; downlink |
|---|---|--:|---|--:|---|
| Middle, 10 Mbit/s | 1,700; 420 | 216 | 46; 41 | 74 | **7.6%**; 4.7% |
| Exit, 10 Mbit/s | 3,200; 630 | 632 | 29; 21 | 221 | **11.2%; 6.8%** |
| That exit at 1.5 million | 3,200; 790 | 948 | 26; 19 | 304 | |
| Guard, 400 Mbit/s | 13,000; all | 20,000 | 21 and 25; 14 and 15 | 371 | **5.8%**; 3.4% |

The slow relays ran once each in virtual time on Linux 6.12. They kept P3 and P4, and no stream was refused or failed. Runs in real time gave the same liveness traffic.
The guard ran twice in real time on an idle host, and passed every check with 0.65 and 0.67 core; its quiet case ran once.

**The liveness target is missed.** A link with circuits costs 3 packets per 0.71 s, of which its acceptor sends two. Emulated peers open all links, so the table has the worst case in the uplink. With half of the links
opened by each side, the middle would spend 6.2% and the exit 9.0%. For 5%, the exit needs an interval of 1.3 s, and [P2 allows](heartbeats.md) no more than the present one if it covers chains of faults.
Three quarters of these links carry only standbys and spares. [Slower heartbeats for those](idle-circuits.md) would reach the target, at the price of P2 for such circuits.

## Why TCP cannot reach 5%

A paused process still has its kernel's ACKs, so each direction needs a data packet: 92 bytes with the headers of Ethernet, IP, TCP and TLS. On the exit's 630 links, 5% of the line allows one every 0.93 s.
That is also [the longest interval that P2 allows](heartbeats.md#not-built) without any margin, and it leaves nothing for the third packet, an ACK that Linux sends within 200 ms.

| Option | Exit's uplink; downlink | Verdict |
|---|---|---|
| The acceptor leads | 11.2%; 6.8% | The product |
| The initiator leads on a random half of the links, as an extension (`9cefe33c`) | 9.0%; 8.9%. The middle: 6.1%; 6.3%. One run each | Removed in `98a98746`. It saves no packet, and only moves an ACK to the peer's line. An idle client woke 89 times in 20 s, against a bound of 60 |
| That, only between relays | The same | Not built. Real guards open their links to middles, so they would pay more: 5.5% instead of 5.3%, by calculation |
| Toward an exit that is the far end, the follower answers every second heartbeat. That direction has a chain of only two links | 8.9%; 5.6%, by calculation | Not built. It saves a sixth of the packets on one link in three |
| Bare ACKs as heartbeats | 4.7%, by calculation | A process cannot make Linux send one at will, and a paused one's look the same |
| Authenticated UDP datagrams of about 58 bytes, which need no ACK | **4.1%**, by calculation | Not built. It would also save a third of the packets. But it shows nothing about the TCP connection, so it needs a second mechanism for that, and TCP's heartbeats wherever UDP is blocked |

So the remaining choices are datagrams, a shorter tolerated pause, or fewer circuits for each client.
With the initiator as leader, `far_end_tears_a_standby_down_within_five_seconds_of_a_chain_of_pauses` failed, and we did not trace why. Without it, that test's fault passed at eight phases of the heartbeats.

## What limits 3 million

1. **Exits' streams.** Each reserves 3,584 bytes/s, so this exit admits 348, and its share of 3 million is 474. By calculation it is full at about 1.9 million, where standbys take the rest of its slots.
2. **Liveness.** About 1,900 links with circuits would take a quarter of that exit's line, and 18% of the middle's, by extrapolation.
3. **A guard's CPU time.** Its 13,000 links need 16,400 heartbeats a second, more writes than a relay at 1 Gbit/s makes in all. At 3 million that is a whole core without any traffic, and 33,000 descriptors.

## Errors of the emulation

The first quiet run showed 35% of the middle's line. With the longer heartbeat interval it was still 17%.

- Emulated peers sent heartbeats on links without circuits, which no daemon does.
- They closed every monitor connection, so the relay kept opening new ones. That also [cost the busy middle CPU time](busy-relay-time.md#what-each-change-gains-by-itself).
