# The queue that our own ACKs built

## Problem

When 100 downloads started at once, typing sessions saw 300 ms more at p99, although the scheduler put them first. The
exit's uplink FIFO was full, and not with anything that we had written. Each server fills its socket's receive window,
65 to 130 kB by default, and the exit's kernel acknowledges it all at once, outside the pacer. The estimator then saw a
long queue at a low sending rate, and cut the rate from 1,221 to 157 kB/s in one run on a 10 Mbit/s link.

## Options

| Option | Result |
|---|---|
| Fixed `SO_RCVBUF` of 64 kB | `wake-all` longest gap 3.15 s, from 3.3 to 3.6 s |
| Fixed `SO_RCVBUF` of 16 kB | 1.26 s; but 16 kB per round trip caps every download, and fixes a small window scale |
| `TCP_WINDOW_CLAMP` after connecting | No gain: the handshake has already offered 64 kB |
| Space out connections at the exit | Not built: does nothing for streams that are already open |
| `TCP_QUICKACK` off | Not built: halves the ACKs, but adds 40 ms for a server that uses Nagle's algorithm |
| **Start at 16 KiB, and widen on the first underrun** | Below |

`SO_BUF_LOCK` makes the last possible: it turns autotuning back on after `SO_RCVBUF`, so the handshake offers a small
window with a large scale. A stream whose circuit is the bottleneck never underruns, so it also holds 32 KiB of kernel
memory and not 256 or more.

One consequence was not obvious. A slow download that is read 16 KiB at a time never exceeds the low-rate bucket. So
bytes are now counted when they reach the kernel (`FIONREAD`), which also charges their ACKs at the right time.

That change caused a regression which we first overlooked: `home-relay` went from 12 to 81 ms of added p99. An upload
that waits for stream credit leaves its circuit idle, and when the credit came, its bytes had been counted long ago, so it
ran as interactive. A stream with a backlog now marks its circuit when it gets credit; the figure is 12 ms again.

## Result

Commit `dd8c120`, with and without `FINCHWAY_PRIORITY_VARIANT=wide-windows`, two seeds, 4 vCPUs. The wide runs also
overloaded the delay line (61 to 263 ms late at p99), so they overstate the gain on a real link.

| | Wide | Narrow |
|---|---|---|
| `typing-burst`, added p99, ms | 399, 268 | 56, 58 |
| `wake-all`, longest gap, ms | 3,207, 2,789 | 1,010, 1,038 |
| `wake-all`, packets dropped at the exit | 3,901, 3,966 | 155, 136 |
| Idle 50 KiB fetch, p50, ms | 162, 163 | 160, and 193 on a noisy machine |

One download still reached 87.4 Mbit/s of plain TCP's 95.0. What remains is the servers' first flights, which no
receiver can refuse: up to 27 ms in the exit's FIFO for 100 downloads at 50 Mbit/s.

The window now widens in steps, and its buffer is never fixed; see [downlinks](downlinks.md).
