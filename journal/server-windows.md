# Opening a server's window by an exact amount

[Leases](window-leases.md) have since replaced this design.

## Problem

[The first design](ingress.md#servers-windows) read a server's socket in parts, and let each read open the window. What the kernel
then announced, and when, had little to do with what the pacer had charged. Linux 6.1 was worse than 6.12 wherever the downlink was
full, `surge` added 52-96 ms, and a wake of all streams overflowed the FIFO.

Figures are added p99 in ms and goodput in Mbit/s, in virtual time with shortened phases. The rate estimators changed during this
work, so only the ablations isolate one rule.

## What Linux allows a receiver

We read `tcp_output.c` and `tcp_input.c` of both kernels, and confirmed most of this in traces of each arrival and turn.

| Behaviour | Consequence |
|---|---|
| A larger window is announced only with an ACK of data, or if it doubles | A turn needs unread bytes. It reads all of them, and sizes the buffer to the open window plus the grant |
| 6.1 assumes that half of a buffer is overhead, but merged segments have almost none | Each ACK of a full window offered up to 80% more, unpaced. This was the difference between the kernels. The buffer is now minimal when that ACK leaves |
| The window never exceeds `rcv_ssthresh`, which only data that finds room raises | A step from three to four segments was withheld until the delayed ACK, for 200 streams at once: 35 ms in `symmetric-50:200`, against 8. Such a step now gets room once. Nor can a request open a window that the handshake did not offer |
| A sender uses less than one segment only on its persist timer | Windows of 1,408 bytes stalled servers with segments of 1,448 for up to 7 s (`6619828`) |
| Probes of a zero window are answered once per 500 ms | A lost update costs 1.4 s if the window was closed for 200 ms. After a loss, windows therefore reopen every 150 ms, up to 17 kB of backlog |

## Decision

One token bucket, which keeps no unused time, pays for turns, for the likely answers to requests, and afterwards for all other input.
A window grows threefold per round trip while its circuit starves, and is otherwise twice what the circuit takes. A near server's
turn waits until the bytes of distant ones have passed.

| Scenario | Before, one run per kernel | After |
|---|---|---|
| `surge` | 96, 52 | 21 (32 at worst; ten runs at `56a2633`) |
| `exit-downlink` | 32 at 14.4, 32 at 13.3 | 24 at 14.9 (28 at worst; six runs) |
| `wake-all:symmetric-10`, last first byte | 1.45, 1.39 s | 0.83-0.92 s (six runs) |
| `wake-all:symmetric-4` | 1.74 s | 0.78-1.21 s; over 1 s in 6 of 14 runs |
| Two downloads from 130 ms away, 5 Mbit/s exit (6.1, two runs) | 153, 282 | 30, 19 |

## What each rule gains

| Without | Scenario | Result | With it | Runs a side |
|---|---|---|---|--:|
| Closing the buffer before an ACK | `surge` on 6.1: goodput; gap | 11.8; 718 ms | 12.3; 473 | 5 |
| Bursts of twice what arrives at once | One download, 150 ms, unshaped downlink | 9.4, 11.8 Mbit/s | 16.7 | 2 |
| Reserved times of arrival | `exit-downlink` with the distant server at 120 ms, 6.1 and 6.12 | 31, 29 | 25, 28 | 10 |
| The same | At 40 ms | 25 | 25 | 5 |
| A gap for an expected answer | The 5 Mbit/s exit above | 31, 23 | 17, 17 | 2 |
| Reopening after a loss | `failover-no-fault:loss`, 60 s, gap | 1.0, 1.2 s | 0.44-0.58 s, and once 1.4 | 2, 7 |
| Random costs of turns | `feed:slow-exit`, the feed's p99 over its idle one | +59, +301 | -83, -85 | 2 |
| A bucket without depth | `symmetric-50`, p99 of the exit's FIFO | 3.2 | 1.8-2.2 | 1, 2 |
| Windows that follow their use | `random` 1427, 96 BBR downloads | 123, 147 | 27-290 | 2, 4 |

The last row is no evidence. The rule stays because a paced server's unused window falls from four flights to under two in the unit model.

Equal costs kept streams at equal virtual times. A stream with weight 4,096 is absent for a round trip after each turn, and then waited
for all 60 others.

## Tried and removed

| Idea | Result |
|---|---|
| Limiting servers to a full uplink's rate (last in `0a34565`) | We credited it with `distant-downloads` falling from 124 to 19 ms. With the later estimators it changed nothing there, in `surge`, `symmetric-50` or `wake-all`, and made pages 3% slower |
| Charging the part above `rcv_ssthresh` when it is announced (`6619828`) | Such turns were almost free, so 37 passed at once: `surge` added 28-76 ms, against 17-30 |
| `tcpi_rcv_rtt` as the delay of windows that never close (`56a2633`) | It stayed 40-60 ms too high for a third of the streams of one run. No gain, and 3% less goodput (ten runs) |
| Delaying the closing ACK by its recent mean; pacing large low-rate refills (`56a2633`) | No difference in `symmetric-slow-exit` (ten runs each) |
| Window size from the mean wait, by Little's law | A distant server's bytes arrive as one train per round trip. At its start the backlog is small and old, so the window collapsed |
| Taking a short segment for the end of a message | Servers fill windows exactly, and halve their segments for small ones. Downloads stayed low-rate, and `surge` added 1.8 s |
| Unpaced turns for whatever the scheduler calls interactive | That includes escalated bulk turns, each of which escalated the next |
| A request on a circuit built in advance as low-rate | It passes the announced rates: 28-116 drops, and first bytes after 1.4-1.7 s |

## Waking all streams

Each stream brings the exit a request, a receipt and a first window: 2.7 kB with the least window, 1,152 bytes. That is 0.68 s for 315
streams at 10 Mbit/s and 0.62 s for 115 at 4, and the uplinks carry nearly as much. So P4 leaves about 0.2 s for larger windows and all
errors. Circuits exist before their streams open, and initial windows now count them. A transfer's first cell also waited 400-800 ms
per hop, because a receipt had counted as its service; it now leads the floor.

## A reply before a reset

A server that closes with unread input discards what it has not sent. Bytes delivered of 60,000, between plain sockets:

| Receiver | Loopback, Reno, 5,000 replies | 10 ms round trip |
|---|--:|--:|
| Kernel defaults | 60,000 | 14,480 |
| Our window of 64 kB, with Ethernet segments | 46,336 | 14,480 |
| 17 kB | | 14,480 |
| Three segments | | 4,224 |

So local destinations now keep the kernel's defaults, and a loaded exit of 7 Mbit/s or more offers 17 kB while few windows are unused. We
never reproduced the one failure of the end-to-end test, whose server used BBR; the first column is its probable cause.

## Open

- **`0a34565` cost goodput in `surge`:** 8.3-10.4 Mbit/s with gaps of 0.8-0.9 s (six runs), against 12.3 and 0.5-0.7 s. It lets unused charges
  expire, and a stale expiry time also voids the next turn's charge, so those bytes are charged twice. And servers with windows of one segment
  wait for their persist timers, which the estimator takes for a queue. Fixing both gave only 10.3 (twelve runs).
- **`busy-exit:symmetric` is worse in real time on Linux 6.18:** the chat's p99 is 310-900 ms with gaps of 1.0-1.4 s (three runs), against 84-94 ms
  and 0.5-0.7 s before, and about 100 ms at `6619828`. It uses 78-81% of the uplink, against 64-71%. Fixing the expiry and limiting steps to 17 kB did not end the gaps.
- With a smaller window, such a server loses more than with plain TCP. The client sees a reset.
- Streams that have been used keep up to 17 kB, and are not counted. If all wake at once, requests are overdue after 0.7 s.
- In `wake-all`, the requests overflow the guard's FIFO in every run, and the uplink estimates fall by up to a third for half a second.
- BBR servers still use accumulated windows together, which costs 150-860 ms behind fq_codel or CAKE (`random` 1427 and 1513 on 6.1).
- Two lost ACKs in a row, or the first loss in 20 s, can still stall a download for 1.4 s. One untraced gap on a lossy path took 3.1 s.
- `symmetric-slow-exit` moves 7.6 Mbit/s with a full uplink, against Tor's 7.8. Small windows need up to two ACKs per three segments.
- In `busy-exit`, 8,000 streams start with the least window, so their first large answers take up to three more round trips.
- On Linux 6.18, about 1.5% of answers of up to 4 kB take a second round trip. One batch showed that before this work too, and one did not. Half a segment of extra buffer did not help.
