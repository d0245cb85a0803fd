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
| The same, with whole batches and immediate ACKs (chosen) | 85%, 39 ms | 75%, 32 ms | 91%, 11 ms | 85%, 82 ms |

tinyproxy uses Nagle's algorithm, which raises the idle median by 20 to 40 ms. So its gains are too low by that much.

- **Who decides on a confirmation.** The plan was a receiver that reports its byte count every 4 kB, or after 5 ms. At 20 Mbit/s that is 625 writes a second, and obfs4 pads each with about 700 bytes: 4 Mbit/s of uplink, by calculation.
  Instead the sender asks once per batch. The receiver then needs no counter and no timer, and an answer causes no further answer.
- **Round trips alone collapse.** The window is the rate times the minimum round trip plus a margin. Any other delay above that margin lowers the rate, and so the window, without end. tinyproxy merged the confirmations for a round trip.
- **Detecting the collapse failed.** A rule added the lasting delay to the window when the rate had fallen for seven rounds. In a simulation, utilization stayed at 3 to 26%, and two links drove each other to a queue of 240 ms.
- **One-way delay** needs no such rule. The confirmation carries the peer's clock, so whatever delays the way back enlarges the window instead. Jitter of over about 30 ms in the forward direction would still shrink it; that was not measured.
- **The node's pacer and the peer's `Rate` cut batches into writes of 2 kB**, each with its padding. A batch now leaves whole, and puts both in debt.
- **Ingress control for a transport on loopback** was planned. It drained the window's queue, but its small writes cost a fifth of the goodput. Such links stay exempt. A guard therefore does not count the uploads of a bridge on its own host toward its downlink.
- **The uplink's estimator** still times a client's writes to its transport, and a guard's to a remote bridge. A guard does not time writes to a bridge on its own host, which would seem to bypass its queue.
- **Pacing at 1.25 times the rate** refilled the window too fast after each pause: 45 ms of queue at a round trip of 200 ms in the simulation, and 32 ms at 1.125.
- **Random heartbeat intervals** were planned against fingerprinting, and were not built. They would leave the count of packets, and the threat model says that timing shows.

## BBR in the intermediary

The first runs had a p99 of 208 and 232 ms beside a download, at a median of 18 ms. That was first taken for a busy host. The host's default was BBR, which every 10 s sends only four segments per round trip for 0.2 s.
The window's bytes then wait in the bridge's socket, and chat behind them. With Reno, the same build gave 35 ms. Finchway does not own that socket, and no confirmation arrives early enough to show the pause, so the guide tells operators to avoid BBR.
