# The wake-up tick

At 50 Mbit/s a relay woke 3,000 times a second and used as much CPU as Tor. The design prototype halved that with one wake-up per
1.5 ms, at no visible cost, since added p99 was 10 ms anyway. The target is now 6 ms, and an exchange passes six writes, each of
which waits for up to a tick.

## First design: a tick while the pacer has a backlog

Added p99 in ms, median of ten seeds in virtual time (`ded9f7a` has the 1.5 ms tick on slow lines):

| Tick | Three 50 Mbit/s uplinks | Its added p50 | Its Mbit/s | `symmetric-10` | `many-links`, fq_codel uplink |
|---|---|---|---|---|---|
| None | 5.2 | 1.1 | 40.9 | 19.4 | 6.7 |
| 0.7 ms | 5.6 | 2.9 | 41.6 | 20.6 | 6.4 |
| 1.5 ms | 9.5 | 4.5 | 42.1 | 22.6 | 11.1 |

So it had no tick up to 25 Mbit/s, 0.7 ms at 50, and 1.4 ms from 200.
Cores of guard, middle and exit together on symmetric lines, in real time. Each triple of runs shared one 8-vCPU guest:

| Mbit/s | Finchway | Release 0.1.0 | Tor | Median ratio to Tor |
|---|---|---|---|---|
| 10 | 0.29, 0.37, 0.26 | 0.25, 0.32, 0.27 | 0.25, 0.33, 0.32 | 1.12 |
| 50 | 0.39, 0.65, 0.61 | 0.38, 0.43, 0.60 | 0.39, 0.83, 0.78 | 0.78 |
| 200 | 0.81, 0.94, 0.91 | 0.91, 0.87, 0.82 | 1.61, 1.54, 1.43 | 0.61 |

In an earlier batch the tick alone saved a third at 200 Mbit/s (0.51 against 0.81) and a fifth at 50 (0.53 against 0.66, on unequal
hosts). We blamed the unchanged total on the receiving side's new work.

## Where the gain had gone

Counting system calls at 50 Mbit/s showed a simpler cause: only the relay whose pacer was the limit had a tick.

| Per second | Wake-ups | Reads | Writes | `TCP_INFO` | Other socket calls | Cores |
|---|--:|--:|--:|--:|--:|--:|
| Exit | 1,200 | 1,690 | 1,310 | 1,450 | 5,320 | 0.14 |
| Middle | 1,970 | 2,270 | 1,600 | 1,290 | 90 | 0.15 |
| Guard | 2,100 | 2,350 | 1,610 | 1,410 | 130 | 0.16 |

A wake-up costs 75 to 120 microseconds, half of them in user space, where no function has 3%. Even a function of ten instructions
takes half a microsecond, so the time is cache misses. `TCP_INFO` is 1% and the clock 3%.

## Second design: a limit on wake-ups

Every iteration of a relay uses up one tick, and 16 ms of unused ticks accumulate (`4c7a338`). So a lightly loaded relay never
waits, and a busy one does whatever limits its rate. The tick follows the relay's traffic and not its line, so a fast relay behind
a slow one adds little. It is at most an eighth of the round trip of the sockets that woke it, which exempts loopback and LANs
without a special case. Clients have none.

In the variant *prompt*, sockets without bulk input were also in a second epoll set, which ended the tick early. That spares four of an
exchange's six waits. Latency is loaded minus the idle median, for `symmetric-50:uplinks` in virtual time, as the median of four to six
seeds. Cores are for `symmetric-50` in real time, two runs each.

| Tick, ms | p50 | p90 | p99 | Mbit/s | Cores of three relays |
|---|--:|--:|--:|--:|--:|
| First design | 3.0 | 4.4 | 6.2 | 41.6 | 0.37 |
| None | 1.1 | 3.3 | 5.0 | 41.0 | |
| **0.7** | 2.0 | 3.6 | 5.5 | 41.5 | 0.37 |
| 0.7, prompt | 1.3 | 3.4 | 5.3 | 41.5 | |
| 1.0, prompt | 2.1 | 4.6 | 7.1 | 41.7 | 0.35 |
| 1.4 | 5.5 | 7.1 | 9.0 | 42.1 | 0.28 |
| 1.4, prompt | 3.1 | 6.0 | 8.9 | 42.0 | 0.30 |
| 2.0, prompt | 5.3 | 8.8 | 12.0 | 42.2 | 0.25 |

We had calculated that *prompt* would allow twice the tick at the same p99. It improves only the median: a cell that is written at once
presumably waits in the FIFO behind the previous tick's batch. We did not keep it.

At 200 Mbit/s, one real-time run each, where Tor takes about 1.1 cores:

| Tick, ms | Added p50 | Added p99 | Cores |
|---|--:|--:|--:|
| 0.7 | 3.8 | 15 | 0.57 |
| 1.4 | 7.9 | 22 | 0.47 |
| 2.0 (`4c7a338`) | 10.1 | 25 | 0.41 |

No tick reaches **a third of Tor's CPU, so that target is missed** at both rates. Since 0.05 core per relay is not worth 6 ms, `79c7f04` chose 0.7 ms
up to 140 Mbit/s, 1 ms at 200, and 2 ms from 400.

## The floor

Three plain forwarders in C, which only sleep, read and write at a fixed rate, ran in the relays' namespaces.

| Mbit/s | Cores at our tick | At 2 ms | Finchway |
|---|--:|--:|--:|
| 50 | 0.12 | 0.07 | 0.38 |
| 200 | 0.17 | 0.13 | about 0.5 |

We are three times above them. At 50 Mbit/s a third of Tor's CPU is 0.15, which leaves each relay 0.01 core for cryptography and scheduling.
The cipher alone takes that much.

| Also tried | Result |
|---|---|
| The program's code on huge pages | 3%, within the noise. Not kept |
| Answering a quiet link's heartbeat at once, to share its wake-up and ACK | `busy-quiet` took 0.175 core with and without. Not kept |
| io_uring | Not built again: entering the kernel is a small part of the floor, and none of the distance to it |

## Idle windows

On the idle busy relay, p99 is 10 to 12 ms above the median. A 14 kB answer fills the ten segments to which Linux
resets an idle socket, so any other unacknowledged segment costs part of a round trip. With `tcp_slow_start_after_idle = 0` in the
relay's namespace, the difference was 3.8 ms in one run, and 16 in another beside a build. But that setting belongs to the whole host.
From the kernel's logic, without building any:

| A socket could | Why not |
|---|---|
| Select BBR around a write, since `cong_control` exempts it | The socket then paces for good, which spreads the burst. Stock hosts lack the module |
| Write more often than its retransmission timeout | Four times the heartbeats, and `tcp_cwnd_validate` shrinks an unused window anyway |
| Raise that timeout above the heartbeat interval | `TCP_RTO_MIN_US` can only lower it |

This is unsolved.

## Later

The longest tick is now 1.4 ms, which [fills more of a busy relay's line](busy-relay-roofline.md#what-each-change-gains-by-itself).
