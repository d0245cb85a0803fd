# Kernel congestion control, and one connection or two

Single runs on 4 shared vCPUs. Delays are in ms.

## The host's default or our own choice

The pacer already sets the rate, so the kernel's algorithm should stay out of the way. BBR does not: it paces each socket,
and holds four packets in flight for 200 ms every 10 s.

| Host default bbr | Added p99 | Bulk, Mbit/s | Longest bulk gap |
|---|---|---|---|
| `saturated-path`, host's choice (as in `079b6a9`), two runs | 55, 99 | 39.8, 40.2 | 282, 268 |
| `saturated-path`, Reno per socket, two runs | 9.6, 9.2 | 41.3, 41.7 | 74, 43 |
| `saturated-path`, CUBIC per socket | 9.4 | 40.9 | 90 |
| `slow-client`, host's choice / Reno | 117 / 4.5 | 40.6 / 41.0 | 73 / 72 |

CUBIC is as good as Reno, but an unprivileged process may not select it where BBR is the default. Reno is always allowed.

On a lossy path the order reverses: at 0.1% loss and 50 ms, plain CUBIC gets 9-11 Mbit/s and BBR 92. So a socket starts on
Reno and takes the host's default while loss limits it (`2ce8411`).

| One download, share of plain TCP's goodput | 1 ms | 50 ms | 200 ms |
|---|---|---|---|
| No loss, cubic, Mbit/s (plain TCP: 95, 95, 72) | 88 | 89 | 88 |
| Lossy, bbr | 0.79 | 0.86 | 0.83 |
| Lossy, cubic | 0.66-0.79 | 0.65-0.72 | 0.6 |

The lossy rows mostly miss the target of 0.85. We guessed that the write limit made TCP send short segments, and raised it;
segments average 1,380 bytes, and the rate did not move. What remains fits the topology: all three hops lose packets
independently, and the circuit runs at the slowest of three windows. Buffers hide that when the sawtooth is short. At 1 ms,
circuit windows of 0.3 and 1.5 s gave 0.86 and 0.94; at 50 ms even 1.5 s gave nothing. Such windows on every circuit would
multiply a relay's memory, so they cover only the stalls that a link has shown.

## A second connection for interactive cells

We did not build this into the protocol. To bound its gain, we ran a second set of relay processes behind the same three
uplinks and sent only the chat through them, which gives it separate connections without any reordering logic. Commit
`d955c5c`; loaded round trip, p50 / p99; the bare path takes 67.

| | One connection | Two |
|---|---|---|
| No loss | 69 / 78 | 70 / 80 |
| 0.5% loss at each relay, cubic | 92 / 139 | 68 / 125 |
| 0.5% loss at each relay, bbr | 96 / 220 | 77 / 145 |

It gains nothing on a clean path. On a lossy one it restores the median but not the tail, since an exchange still loses
packets of its own. Against that: twice the sockets, handshakes and heartbeats; sequence numbers or a barrier whenever a
circuit changes class, to keep its cells in order; and an observer would see interactive traffic without the bulk that
hides it. We kept one connection.
