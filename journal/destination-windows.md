# The queue that our own ACKs built

[Ingress](ingress.md) has since replaced the rules for when and how far a window opens.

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

## Four ways to hold a window down

Setting the size back after each read (`5c035f9`) stalled downloads from a server with almost no RTT for 2.4 to 3.6 s
(`cross-traffic-30` under bbr). Such a server probably fills the grown window before it is set back. A server within 1 ms
is now left to autotuning, and the guard's downloads had gaps of 58 to 63 ms in three runs.

That sent us back to the alternatives. Runs are on 8 vCPUs. Random scenario 101 has 53 downloads through an exit with a
symmetric 13 Mbit/s link; most `wake-all` runs overloaded the delay line.

| Window | Scenario 101, added p99, ms | `wake-all` gap, ms | Other |
|---|---|---|---|
| Only autotuned | 3,031 to 11,561 (3 runs) | 811, 894 | `typing-1000` adds 120 and 467 ms |
| Fixed buffer | 74 to 128 (6 runs) | not run | The kernel drops segments; see [downlinks](downlinks.md) |
| Buffer of twice the window, with a clamp | 89 to 175 (6 runs) | 1,086, 1,832 | |
| The same, from the first read on | 84 to 194, and once 3,003 (6 runs) | 1,083 to 1,630 | No drops |
| **Set back after each read** | 80 to 106 in 3 runs, 746 to 5,478 in 6 | 818, 922 | |

None is good everywhere. We kept the last for a while, because it alone kept the progress promise on an exit whose
downlink is faster than its uplink.

## One budget over all windows

All five variants limited each socket by itself, and none touched the cause. A full buffer admits what is read from it, so
every read comes back as a burst. Reads were 24 to 40 KiB, which is 15 to 25 ms of a 13 Mbit/s link, at random times and at
95% load. That is a textbook queue, whatever the windows are.

Each row adds to the one above it. Single 15 s runs, two at a time on 4 vCPUs. `exit-downlink` has a symmetric 20 Mbit/s
exit, a near and a distant server, and long and short downloads.

| Change | Scenario 101: added p99, ms | Exit's uplink use, % | `exit-downlink`: added p99, ms | Use, % |
|---|--:|--:|--:|--:|
| Before (`6417650`) | 209 | 84 | 125 | 68 |
| Reads of 2 ms or 6 KiB; locked buffers that grow out of a budget | 79 | 77 | 97 | 81 |
| Read early when the budget has room | 72 | 79 | 42 | 88 |
| Shrink the windows of slow streams | 53 | 86 | 49 | 86 |
| **Budget net of headers; grow only on underrun; unlock between reads** (`7579e51`) | 38 | 95 | 48 | 87 |

A round trip crosses the exit's downlink twice, so the added p99 is about twice that FIFO's p99 (15 and 20 ms).
`typing-burst` went from 57-100 ms to 25-30 ms, with one run at 73; a more punctual delay line has a share in that.

What we learned about the kernel (Linux 7.3):

- **Small reads do not give small window updates.** The kernel merges queued segments and frees them together. `ss` showed
  4,000 unread bytes holding 24,096 of the buffer. We had planned windows that only grow, and this is why they also shrink.
- **A locked buffer drops segments,** and a sender whose segment is dropped at a zero window backs off exponentially. A
  window scale of 7 in place of 10 made drops rare (0 to 2 in 25 s, against 625 in an earlier scenario), probably because
  each advertised window is rounded up to the scale. Locking the buffer only during reads removed them: autotuning runs in
  `read`, and an unlocked buffer grows by the overflow.
- **`SO_RCVLOWAT` enlarges a buffer** up to `tcp_rmem`, as autotuning does. So one mechanism covers all window sizes, and the
  three special cases for nearby peers are gone.
- **Nothing raises `rcv_ssthresh` but arriving data.** We first gave new connections a 4 KiB window while the budget was empty.
  Their first 3 kB response then took an extra round trip even 20 s later, which raised the idle p99 and so flattered the
  added p99. With 4, 8 and 16 KiB, `typing-burst` added 73 and 27, 25 and 27, and 28 and 26 ms. `78d6ac7` removed it.

Not built: spacing out connections. It would shorten the 1 to 2 s for which 53 downloads that start at once fill a 13 Mbit/s
downlink, but it would also limit a relay that has not yet measured its link to about 150 connections a second.

Two stalls turned up after that:

- A shrunken window of 8 to 18 kB was below the segment size of a server on loopback, which then waited for its persist
  timer. 11 of 200 restarted readers stalled for over 10 s. With `TCP_MAXSEG` at 1,460 the longest gap is 0.49 s.
- A 5 Mbit/s exit still dropped one segment in 55 s. We reset the size after each arrival, which locked the buffer just
  when the rest of a burst came. Unlocking a shrunken buffer at once was only half a fix: 5 of 108 runs of random scenario 909
  still stalled a transfer for 1.6 to 3.9 s.

Shrinking makes overflows routine, and any lock that an arrival triggers meets the rest of that burst. We counted drops under 30
churning downloads from a server 48 ms away, in about a minute per run:

| Lock | Runs | Overflows | Drops | Runs with a gap over 1 s |
|---|--:|--:|--:|--:|
| During each read, which also sets the size | 9 | 15,700 | 25 | 2 |
| Only for an instant, if there is a backlog | 8 | 10,000 | 3 | 1 |
| Also skipped after new arrivals | 8 | 13,800 | 6 | 0 |
| Never with a backlog; a timer sets the size (`b4c8f18`) | 12 | 26,500 | 0 | 0 |
| The same, but also during fast reads | 12 | 18,100 | 9 | 2 |
| **The same, except for six round trips after a resize** (`00f2344`) | 12 | 20,900 | 0 | 0 |

`b4c8f18` let the kernel autotune every fast stream. `exit-downlink` went from 45-57 to 53-146 ms, and `busy-exit` refused most new
circuits for lack of memory. We had one warning before we committed it, a run at 84 ms, and blamed the late delay line. With
`00f2344`, `exit-downlink` adds 38-57 ms. `busy-exit` still refused part of its bursts in both runs, which were invalid; it had
refused none before these changes.

A trace of each socket on a slow exit showed what an unlocked read costs. One read took the buffer from 32 to 137 kB, and a
server 1 ms away filled it at once: 35 ms in the downlink's FIFO. Predicting the kernel's test from our own read rate was not
enough, because the kernel's round trip includes that FIFO and ours is the minimum. A buffer with ten segments of room is now
locked at any read rate. `symmetric-slow-exit` went from 82-84 to 56-66 ms, and 7,365 overflows in four runs caused no drop.

## A rare stall

On `bee00e8`, one download stalled for 2.9 s in random scenario 909, and one for 3.3 s in `fault-random`. We suspected the
new lock rule, which no longer waits six round trips after a resize. We restored that wait and ran both builds side by side:

| | Runs | Runs with a dropped segment | Gaps over 1 s |
|---|--:|--:|--:|
| Without the wait | 136 | 4 | 0 |
| With it | 136 | 6 | 0 |

So that guess was wrong, and the wait stays out. The remaining lock is the instant in which the timer resizes a buffer.

### The best reproduction was no stall

In `fault-full-exit`, one download had a gap of 4.8 to 6.4 s in 3 of 28 runs, and then took 16 times the share of the others, as a new
transfer would. We read that as a server in retransmission backoff. It was a new transfer. In 84 further runs, most of them short of
CPU, three had a gap of 6 s or more, and the exit's kernel dropped nothing. We traced two: the streams had not been admitted. The 300 late
downloads open their streams at the same instant as the measured ones, and a download's gap includes its wait for a circuit. A gap of
6 s ends at the first kill, which frees slots. One of the two waits was [a bug in the client](circuit-building.md#spares-at-a-full-relay).
In the other, the exit was simply full, and that can still fail the scenario.

### Shrinking only a closed window

Real drops were too rare to compare variants: none in 20 more runs of seed 909. So we made the race wide, with a sleep inside each lock.
100 flows fetch 0.2 to 2 MB repeatedly through a 40 Mbit/s exit, from servers 10 and 48 ms away. Runs last 40 s.

| Sleep | Shrink when the advertised window is | Drops | Overflows (`PruneCalled`) |
|---|---|---|---|
| 0.5 ms in each locked read | Anything | 0 | 1,714 |
| 5 ms in each resize | Anything | 3, 9, 3 | 2,197, 1,945, 488 |
| | Below one segment | 1, 0, 0 | 222, 1,697, 1,447 |
| | **Zero** (`71eebc9`) | 0, 0, 0 | 45, 25, 37 |

With a window of zero, nothing may arrive while the resize holds the lock, and only our own read reopens the window. No advertised byte
loses its memory either, so overflows are no longer routine. Less than a segment is not enough: rounding to the window scale often
leaves 128 bytes open, and the server sends them on its persist timer. Before Linux 6.2, `TCP_INFO` lacks the window and the race remains.

A buffer now shrinks later. In three 20 s runs each, `exit-downlink` added 45, 49 and 45 ms against 53, 42 and 36, and
`symmetric-slow-exit` 62, 63 and 82 ms against 86, 63 and 51. We never reproduced the two stalls above, so their cause is still an inference.

| Not built | Why |
|---|---|
| A large buffer, and only `TCP_WINDOW_CLAMP` | The clamp bounds the bytes in flight, not those unread, so the server still fills the buffer. It then refills a whole merged segment whenever one is freed, outside the downlink budget. The kernel also resets the clamp when its estimate of the overhead changes |
| Shrink in steps, each just above the contents plus the open window | The window that a freed segment opens is about as large as that segment, so the buffer would not shrink without a much smaller clamp |
| Share the window logic with the protocol's `ReceiveWindow` | They have only a decayed byte count in common. One grants exact credit; the other steers a kernel that rounds, merges and autotunes |

## The same drop at the application

The promise check saw a reader get nothing for 25.8 s after a 35 s stop, in one of five runs. The bytes waited in the client's
socket to the application. We reproduced it with two plain sockets on loopback and no daemon: at the limit of `tcp_rmem`, the
reader's kernel drops a segment that its window had admitted, and the sender resends it only on its timer. 4 of 100
connections stalled.

`TCP_RTO_MAX_MS` of 1 s cured it there (0 of 100), so we tried it in the client, for stalled loopback sockets only. The first
run reset a stream. The probable cause is that the kernel gives up on such a socket after twice that bound without an ACK, and
its timer had already backed off beyond 2 s. Setting the bound from the start would also make the kernel abandon a closed socket's
data within seconds. A late byte is better than a lost one, so we kept the default.
