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

## What limits 3 million

1. **Exits' streams.** Each reserves 3,584 bytes/s, so this exit admits 348, and its share of 3 million is 474. By calculation it is full at about 1.9 million, where standbys take the rest of its slots.
2. **Liveness.** About 1,900 links with circuits would take a quarter of that exit's line, and 18% of the middle's, by extrapolation.
3. **A guard's CPU time.** Its 13,000 links need 16,400 heartbeats a second, more writes than a relay at 1 Gbit/s makes in all. At 3 million that is a whole core without any traffic, and 33,000 descriptors.

## Errors of the emulation

The first quiet run showed 35% of the middle's line. With the longer heartbeat interval it was still 17%.

- Emulated peers sent heartbeats on links without circuits, which no daemon does.
- They closed every monitor connection, so the relay kept opening new ones. That also [cost the busy middle CPU time](busy-relay-time.md#what-each-change-gains-by-itself).
