# A saturated exit

## Pages beside downloads

`exit-pages` fetches 1.2 MB from servers 3 and 80 ms away, beside 20 downloads from each on a symmetric 50 Mbit/s line. Pages took 1.5 to 3.4 times as long as on an idle exit, and the distant downloads got four times the share of the near ones.

A flow's [weight](bulk-weights.md) falls while it is backlogged, and a short segment counted as the end of a message. But a server also sends one at each edge of its window, and a distant server has several openings in flight.
So distant downloads stayed young, and used up the share that is meant for pages. A stream now counts as backlogged if it has used its latest timed opening within a quarter more than a round trip.

| Virtual time, one seed each | Near page, times idle | Distant page | Near and distant downloads, Mbit/s |
|---|--:|--:|--:|
| Before, Linux 6.1 and 7.3 | 2.87, 3.44 | 1.47, 1.67 | 6.5 and 27.8; 7.8 and 27.4 |
| With the rule, 7.3 | 1.49, 1.50 | 1.08, 1.14 | 9.3 and 24.6; 10.2 and 24.5 |
| The same once relays [test their lines](uplink-test.md), 6.12, with a shorter run | 1.26, 1.35 | 1.04, 1.10 | 12.4 and 20.1; 13.3 and 19.8 |
| Counting every gap of such a stream as backlog (dropped) | 1.18, 1.39 | 1.08, 1.16 | 14.3 and 18.9; 13.6 and 19.7 |

Near downloads still get a third less. In a trace, both kinds had a weight near 1, but a near one's turns were 4 to 6 kB, and it waited 60 ms for each with a closed window.

The test of the line also shortened the late start of simultaneous downloads: the last first byte of `symmetric-50` came after 0.43 s instead of 0.75 (one run).

## 1 Gbit/s

`busy-exit:symmetric` in real time on 16 cores, one run each. The first four ran while the host withheld some CPU time, and the last two missed an `emulation` target, so none is a result. They show that **one worker does not carry this load**.

| Build | Added; excess p99, ms | Uplink use, % | Downloads, Mbit/s | Jain | Longest gap, s | Cores | ns per byte |
|---|---|--:|--:|--:|--:|--:|--:|
| One worker, under the profiler | 34; 54 | 64 | 433 | 0.83 | 6.5 | 1.06 | 14.6 |
| Turns of at least 32 kB | 67; 86 | 33 | 144 | 0.71 | 3.7 | 1.08 | 28.7 |
| Whole turns also while requests wait | 120; 139 | 33 | 148 | 0.72 | 3.8 | 1.08 | 28.5 |
| Both, and no resizing within a quarter, under the profiler | 43; 62 | 69 | 481 | 0.85 | 3.1 | 1.04 | 13.3 |
| The same with two workers | 6; 25 | 96 | 724 | 0.86 | 0.85 | 1.29 | 11.8 |
| 0.3.0, one worker | 106; failed exchanges | 80 | 576 | 0.83 | 1.3 | 0.99 | 10.9 |

Some streams failed in each of the first four. None of the three changes was kept: we had guessed that resizing costs much, but all `setsockopt` calls take 2.4% of the time with or without them, and `getsockopt` 3%.
`sendmsg` takes 21% and `recv` 6%. No lock is among the 44 most expensive functions, so the budget's locks stay.
About 12% goes to visiting streams: `update_stream`, `poll_read`, `request_turn`, the sweep and the heap of timers. Each arrival and each turn adds up to three timers, so one timer per stream is the next thing to try.

The case `distant` has 30,000 streams to servers 1 to 150 ms away. It needs a limit of over 35,000 descriptors, and our hosts had 20,000. With 14,000 streams its downloads never started, at half a core, and we did not find out why.
With 1,500 streams on 50 Mbit/s it used 97% of the line and added 28 ms. It sends no name lookups.

## Which rules matter

We switched off each rule, and ran the unit model. Those that no test noticed were then switched off in three groups, for one seed of `exit-pages`, `repeated-wake`, `surge` and `wake-all:symmetric-10` on Linux 6.12.

| Rules | Without them | Decision |
|---|---|---|
| Early turns; the limit to 1.5 flights; late turns; random costs; bulk answers and least turns in a surge; waiting for a step; gaps for expected answers | Unit tests fail | Kept |
| Short answers without a turn; turns that follow arrivals; headroom; waiting for a full cell | Chat gains 2 to 7 ms more in all three scenarios that have it | Kept |
| Large turns for short transfers; making up for unused leases | `wake-all` has a gap of 1.06 s instead of 0.98 | Kept |
| The early switch to a loaded line | No change | **Deleted** |
| The wait for the rest of a burst | No change. In twelve further runs of `wake-all` without it, five broke P4, against two of six before | Kept |
| Withdrawing what a transfer has left open; the share of ordinary requests | No change, but no scenario of these has such streams | Kept |
