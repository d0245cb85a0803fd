# Who owns a circuit

## Problem

Client, relay and endpoint all need links, credit, heartbeats, the write path and resumable streams.
Written per daemon, the hardest logic would exist three times. And a busy relay needs several workers,
although a circuit joins two links that may belong to different ones.

These choices were made by reasoning before the first version. The measured comparison of thread
layouts came later and has its own entry.

## Sharing the code

| Option | For | Against |
|---|---|---|
| An event loop generic over a `Handler` trait | No thread hop during setup | Circuit building, retries and DNS become hand-written state machines on the data-path thread |
| A task per link and circuit | Simplest to write | A wake-up per cell, and no place from which to order all sockets |
| **One concrete engine, driven through async handles** | Setup is straight-line `async` code; cells never leave the worker | Two thread hops per setup step |

A hop costs microseconds against a round trip of milliseconds, so we took the third. The exception is
admission: a refusal must not wait in a queue, so it is a synchronous callback on the worker.

The engine does not know which daemon it is in. A channel is *inbound* or not, and it forwards or ends
here. A client is the end of an outbound channel, an exit or endpoint the end of an inbound one. The
transport's tests run three relays with a control plane of about 40 lines.

## Sharing the work

| Option | Why not |
|---|---|
| Each worker opens its own link to each neighbour | No cross-thread cell, but N times the sockets and heartbeats, and 1/N of the bytes per write |
| A lock per circuit | A lock per cell, and the scheduler would still need a wake-up |
| **Split the circuit into two channels that exchange commands** | |

The two per-cell commands, "queue this cell" and "these bytes have left", are direct calls within a
worker and are batched per loop iteration between workers. So one worker and eight run the same code.
Credit bounds the cells in transit, so the command queues need no back-pressure.

A resumed stream may arrive on another worker than the one that holds its socket. We move the stream to
the circuit. Relaying its bytes between workers would have put a queue between the resend buffer and the
scheduler, and the point of building cells late is that there is none.

## Timers

A timer per link, channel and stream would be re-armed on most cells. Instead a 20 ms tick visits a slice
of each table. The cost is precision (a heartbeat timeout fires up to 100 ms late), which the timeout
allows for. It also spreads heartbeats evenly for free.
