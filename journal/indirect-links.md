# Indirect links

## The problem

A link's socket window comes from `TCP_INFO`, which describes only the connection to a proxy or transport. That intermediary accepts everything at once, so the queue forms inside it, where no priority applies.
Credit is sized by the same false round trip. The goal was that chat beside a download or an upload gains under 50 ms at p99, while the line is 85% full.

## Method

`scripts/measure-indirect-link` runs a network on loopback, and the client in a namespace of its own. Its line has 20 Mbit/s down, 5 up, a round trip of 40 ms and a FIFO of 1 s. The bridge or proxy is at the far end.
Chat sends 200 bytes every 40 ms. A *gain* is above the idle median, from 3 s after the transfer's start. All runs used a debug build and Reno, on two cores that other work shared at a lower priority.

## Options

Each row is one run of 8 or 10 s, unless it says otherwise. A cell gives the goodput as a share of the line, and chat's gain at p99.

| Option | obfs4, download | obfs4, upload | tinyproxy, download | tinyproxy, upload |
|---|---|---|---|---|
| No window | 87%, 141 ms | 82%, 345 ms | 91%, none | 86%, 89 ms |
| Window from round trips, batches of 10 ms | 86%, 38 ms | 68%, 34 ms | 40%, 40 ms | 7%, 71 ms |
| The same, and ingress control for loopback peers | 68%, 18 ms | 56%, 24 ms | | |
| Window from round trips, batches of 15 ms | 85%, 36 ms | 74%, 32 ms | | |
| Window from one-way delay | 81%, 45 ms | 61%, 25 ms | 75%, 15 ms | 26%, 47 ms |
| The same, with whole batches and immediate ACKs | 85%, 39 ms | 75%, 32 ms | 91%, 11 ms | 85%, 82 ms |

tinyproxy uses Nagle's algorithm, which raises the idle median by 20 to 40 ms. So its gains are too low by that much.

- **Who decides on a confirmation.** The plan was a receiver that reports its byte count every 4 kB, or after 5 ms. At 20 Mbit/s that is 625 writes a second, and obfs4 pads each with about 700 bytes: 4 Mbit/s of uplink, by calculation.
  Instead the sender asks once per batch. The receiver then needs no counter and no timer, and an answer causes no further answer.
- **Round trips alone collapse.** The window is the rate times the minimum round trip plus a margin. Any other delay above that margin lowers the rate, and so the window, without end. tinyproxy merged the confirmations for a round trip. The commit "Give a link through a proxy or bridge its own window" has that design.
- **Detecting the collapse failed.** A rule added the lasting delay to the window when the rate had fallen for seven rounds. In a simulation, utilization stayed at 3 to 26%, and two links drove each other to a queue of 240 ms.
- **One-way delay** needs no such rule. The confirmation carries the peer's clock, so whatever delays the way back enlarges the window instead. Jitter of over about 30 ms in the forward direction would still shrink it; that was not measured.
- **The node's pacer and the peer's `Rate` cut batches into writes of 2 kB**, each with its padding. A batch now leaves whole, and puts both in debt.
- **Ingress control for a transport on loopback** was planned. It drained the window's queue, but its small writes cost a fifth of the goodput. Such links stay exempt. A guard therefore does not count the uploads of a bridge on its own host toward its downlink.
- **The uplink's estimator** still times a client's writes to its transport, and a guard's to a remote bridge. A guard does not time writes to a bridge on its own host, which would seem to bypass its queue.
- **Pacing at 1.25 times the rate** refilled the window too fast after each pause: 45 ms of queue at a round trip of 200 ms in the simulation, and 32 ms at 1.125.
- **Random heartbeat intervals** were planned against fingerprinting, and were not built. They would leave the count of packets, and the threat model says that timing shows.

## Confirmations on a slow uplink

On a line of 10 and 1 Mbit/s, chat gained 556 ms at the median beside a download. The 67 padded confirmations a second filled the uplink, and the window covered that queue as it would any delay of the way back.

| Rule | Result |
|---|---|
| The batch grows by half of that queue | Oscillated in the simulation: a forward queue of 61 to 75 ms |
| It grows by a quarter per round above 15 ms, and then decays | 96 ms at p99 on that line. But short delays triggered it: on the usual line, one p99 rose to 109 ms, and uploads through a proxy used 83 to 85% instead of 94%. The host was busy in those runs too |
| It doubles for a minute after two rounds above 50 ms (chosen) | 36 ms at the median and 91 ms at p99, and no change on the usual line |

## Results

With the chosen design, in runs of 20 s:

| Through | Direction | Line in use | Goodput | Gain at the median | Gain at p99 |
|---|---|---|---|---|---|
| obfs4, three runs | Download | 98.2 to 98.5% | 84.6 to 85.1% | 13 to 16 ms | 32, 33 and 40 ms |
| obfs4, three runs | Upload | 98.9 to 99.1% | 76.0 to 76.3% | 17 ms | 33, 39 and 40 ms |
| tinyproxy, microsocks | Download | 99% | 92% | 6, -4 ms | 30, 20 ms |
| tinyproxy, microsocks | Upload | 96, 95% | 86, 85% | 29, 16 ms | 75, 64 ms |

By calculation, headers and cells leave obfs4 a goodput of at most 91%. Its padding, the chat's own padded cells and the pauses take the rest, and count for more on a slower line.
The median gain is the window's standing queue of 15 ms, and the p99 adds one batch. Smaller batches would shorten both, and cost goodput.

Single runs of 15 s through obfs4, before the rule for slow uplinks:

| Line | Download | Upload |
|---|---|---|
| 10 Mbit/s each way, 200 ms | 82%, 39 ms | 82%, 45 ms |
| 10 Mbit/s each way, 1 ms, BBR | 84%, 34 ms | 84%, 34 ms |
| 2 and 1 Mbit/s | 61%, 85 ms | 37%, 119 ms |
| The usual one, with 0.2% loss | 35%, 298 ms. That is Reno's limit in the bridge | 71%, 77 ms |
| The usual one, with BBR | 83%, 171 ms | 75%, 155 ms |

The first download on a link delays chat on its own circuit by up to 0.2 s, while the window grows. With different credentials, and so another circuit, that was 48 ms.

## BBR in the intermediary

The first runs had a p99 of 208 and 232 ms beside a download, at a median of 18 ms. That was first taken for a busy host. The host's default was BBR, which every 10 s sends only four segments per round trip for 0.2 s.
The window's bytes then wait in the bridge's socket, and chat behind them. With Reno, the same build gave 35 ms. Finchway does not own that socket, and no confirmation arrives early enough to show the pause, so the guide tells operators to avoid BBR.
