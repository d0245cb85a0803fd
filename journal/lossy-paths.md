# Goodput and stalls under random loss

One download over three lossy 100 Mbit/s hops got 58-90% of what plain TCP gets on one such hop. The target is 85%.
Single runs on 4 vCPUs of a shared machine, two or three at a time. Rates are in Mbit/s.

## What limited the rate

We logged each socket's TCP state five to ten times a second, and every wait for circuit or stream credit.

**The algorithm.** With CUBIC on each hop, the circuit runs at the slowest of three independent sawtooths. That gives
0.78, 0.63 and 0.91 of plain CUBIC in the 1, 50 and 200 ms scenarios, and still does on a host without the `tcp_bbr`
module. Elsewhere lossy links [now use BBR](congestion-control.md).

**At 1 ms and 1%,** the exit waited for credit for 6% of the time, and the download stopped for up to 187 ms. Avoiding
`PROBE_RTT` and a 50 ms minimum timeout, measured together, took it from 80.8 to 85.9. Ninefold windows added 0.4.

**At 200 ms and 1%,** plain BBR gets 45-51. The exit waited for stream credit for 19% of the time and for circuit credit
for 11%: a lost cell or grant lengthens the credit loop by more than a round trip.

| Change, each on top of the previous unless indented | Rate |
|---|---|
| None | 38 |
| &emsp;Only circuit windows for three times the RTT | 45 |
| &emsp;Only stream windows for three times the RTT | 47 |
| &emsp;Both | 55 |
| Windows cover twice the longest recent wait for data, not half of it (`32170bc`) | 39-54 |
| The in-flight cap is cut from the previous round's bytes, whose queue the RTT shows | 44, 52 |
| A cap that was cut is released over a round trip (`955d830`) | 55, 57 |
| The uplink estimator of `ebb2dc1`, whose probes work during loss recovery | 62-65 |

Tripling every window would triple the queues of every saturated relay. The wait for data enlarges only the windows of a
receiver that runs empty.

The cap's part was not visible in averages. After each stall the whole cap left at once, since the pacer had no valid probe
and had grown to 600 Mbit/s. That burst queued at the uplink, and the cap fell to 400 segments on a path of 1,650.

We had suspected the write limit and the exit's destination window. Neither needed a change.

## Result

Commit `d73f5f6`, host default bbr, which is the harder reference. The last five cases have no scenario file.

| Hop RTT, loss | Finchway | Plain TCP | Ratio |
|---|---|---|---|
| 1 ms, 1% | 86.2, 63.7* | 92.9, 93.6* | 0.93, 0.68* |
| 50 ms, 0.1% | 84.7, 83.3* | 88.1, 87.7* | 0.96, 0.95* |
| 200 ms, 1% | 65.2, 63.3 | 45.2, 49.9 | 1.44, 1.27 |
| 10 ms, 0.5% | 85.5 | 91.1 | 0.94 |
| 50 ms, 1% | 85.0 | 91.2 | 0.93 |
| 100 ms, 1% | 83.1 | 85.3 | 0.97 |
| 150 ms, 0.003% | 85.5 | 69.1 | 1.24 |
| 200 ms, 0.1% | 65.7 | 52.2 | 1.26 |

\* The machine was overloaded, and the delay line was 6-8 ms late at p99. A relay that waits for a CPU loses throughput;
plain TCP, which runs in the kernel, hardly does. Repeated once at `cfaf52a`, these two gave 0.91 and 0.93.

## Stalls

Chat alone on `lossy-path` (20 ms hops, 0.5% loss), 4,684 exchanges a run, in ms:

| Lossy sockets | p99 | p99.5 | Exchanges over 200 ms |
|---|---|---|---|
| Reno or CUBIC, 200 ms minimum timeout (`6417650`) | 128 | 200 | 23 |
| BBR, 200 ms, as before Linux 6.15 | 236 | 284 | 61 |
| **BBR, `TCP_RTO_MIN_US` of 50 ms** | 127 | 151 | 17 |
| The same with `TCP_THIN_LINEAR_TIMEOUTS` | 124 | 147 | 17 |
| BBR, 15 ms | 120 | 142 | 18 |

One timeout delays about a dozen exchanges, so the last column counts few events. We kept 50 ms, which is above a delayed
ACK. A timeout of 15 ms repairs a lost tail about as soon as a following packet would through RACK. It gained 7 ms, so we
did not build such a packet. A link with one circuit [needs it](tail-packets.md).

At 200 ms and 1% (`false-teardown`, 24 downloads for 150 s, delay line 6-8 ms late), no option helped:

| Longest gap of a download, ms | Median | Worst |
|---|---|---|
| 200 ms minimum timeout | 684 | 871 |
| 50 ms | 751 | 1,026 |
| 50 ms and linear timeouts | 715 | 1,300 |

Each repair takes about 250 ms. A retransmission is lost like any other packet, and stalls on successive hops add up, so
four in a row occur every few minutes among that many flows. No sender behaviour within one TCP connection prevents that:
on such a path, progress once a second is not guaranteed.

The full 600 s at `d73f5f6` had no false teardown, and no cell waited 500 ms for a write. The longest gap was 1.15 s.
