# Downlink bottlenecks

A sender's pacer protects its uplink. We expected a downlink to need a second pacer at the receiver, for credit grants.
We measured first, and did not build it: ACKs cross the same FIFO, so the existing loops already see that queue. The
senders' caps shrink, and a relay that cuts its own rate grants credit more slowly.

Single runs on 2 to 4 shared vCPUs, between `f7c00a3` and `d955c5c`.

| Bottleneck | Added p99, ms | Use, % | Jain index |
|---|---|---|---|
| Client, 20 Mbit/s, one guard | 3 | 95 | 1.00 |
| The same with 30 ms of jitter | 6 | 98 | 1.00 |
| The same with three guards | 8 | 96 | 0.67 |
| Client, downlink and uplink both full | 35 | 88, 91 | 1.00 |
| Relay, 50 Mbit/s, 8 senders | 24-44 | 94-96 | 1.00 |
| Relay, 50 Mbit/s, 40 senders | 62 | 78 | 1.00 |

The third and last rows are what a grant pacer would fix. It needs its own estimator, and a round trip does not tell which
direction holds the queue; one-way timestamps in heartbeats would.

## An exit's downlink

Servers obey no credit. Random topologies showed that an exit with a symmetric link and many short downloads queues
40-120 ms in its downlink. The estimator reads that as a slow uplink, so use falls too. The runs below are `saturated-path`
with 50 Mbit/s downlinks, a server 10 ms away, and ten more flows that fetch 100-500 kB repeatedly.

| Destination's receive window | Added p99, ms | Downlink FIFO p99, ms | Use of the middle, % |
|---|---|---|---|
| The kernel's default | 90 | 47 | 87 |
| 16 KiB, then autotuning | 83 | 45 | 79 |
| The same, clamped to four times the recent read rate | 103 | 48 | 77 |
| 16 KiB, then 256 KiB at the first underrun (`c8ea0c2`) | 82, 89, 96 | 42-55 | 76-82 |
| Widened by a quarter of the bytes received | 39, 56 | 13, 16 | 89, 90 |
| **Widened by a fifth, from the start** (`d955c5c`) | 36 | 16 | 82 |

Widening in steps made an idle 1 MiB fetch about 50 ms slower, and costs more round trips to a distant server.

### A small fixed buffer drops segments

Some of those runs had one bulk gap of 1.1 to 1.6 s, and one download stalled for 2.75 s after a pause of the exit. The
exit's kernel counted hundreds of `TCPRcvQDrop`: it offers a window from an estimate of the overhead per segment, and
with a fixed `SO_RCVBUF` it drops what does not fit. The server then backs off for as long as the buffer stays full.

| Buffer | Kernel drops in 25 s | Added p99, ms | Downlink FIFO p99, ms |
|---|---|---|---|
| Fixed at each step | 625 | 49 | 11 |
| Autotuned | 0 | 95, 112 | 51, 53 |
| **Autotuned, and set back to the step after each read** (`5c035f9`) | 0 | 58, 63, 68 | 17-23 |
