# Short transfers that share a session with a hidden service

## Problem

An [independent check](promise-check-bridges.md) saw short transfers to a service stall for 1 to 5 s without any fault, in real time on a loaded host. Chats in other sessions stayed fast.

`service-short-transfers.toml` reproduces that in virtual time. One client without credentials runs four loops of 10 to 300 kB, small requests and posts, while another one saturates a dozen relays of 10 Mbit/s.

A session had one circuit for all streams under 3 s old. That circuit never pauses, so relays soon give it the share of one long download, about 1.3 Mbit/s here.
Each of its seven links has at least 32 KiB of credit, which is 1.4 s at that rate if all are full. A new stream's first byte waits behind those cells.
In an earlier variant whose demand exceeded that share, first bytes took 1.4 s at the median and 3.2 s at worst, against a round trip of 0.14 s.

The data path already reports such a stream as `Blocked`, and the pool [moves it](shared-circuits.md). Sessions, which are [outside the pool](hidden-services.md#sessions-outside-the-pool), ignored the event.

## Options

Each row adds to the previous one. The runs are in virtual time on Linux 6.12, with seeds from 1. Times are in ms, as ranges over the runs.

| Version | Runs | A transfer's longest gap | A small request's median | Transfers, Mbit/s | Longest gap of the other client's downloads |
|---|--:|---|---|---|---|
| Before | 5 | 969 to 2,464 | 506 to 1,265 | 0.8 to 2.0 | 365 to 679 |
| A blocked stream moves to another lane, of at most four | 6 | 851 to 1,196 | 152 to 424 | 1.9 to 3.7 | 335 to 876 |
| A lane without streams counts as drained, and new streams take the lane with the fewest | 4 | 523 to 1,231 | 153 to 240 | 2.5 to 3.2 | 411 to **1,408** |
| At most eight lanes | 5 | 437 to 749 | 150 to 156 | 1.8 to 4.1 | 411 to **1,407** |
| **A lone stream does not move**: its lane becomes the bulk one, and only a shared lane blocks | 6 | 373 to 808 | 148 to 161 | 2.3 to 3.8 | 306 to 418 |

Four lanes did not suffice, because the four transfers held them all. So the limit remains for a session with more than about eight simultaneous short transfers.

The long gaps of the other client were not expected. They all fell on the moment, 3 s into a download, at which it moved from its session's first lane to a bulk one.
Such a move repeats the queued bytes on a circuit that inherits the download's age, and the young circuits now left it a smaller share. The download was alone in its lane, so the move had no use.
The last row's two rules were measured only together.

## Cost

A busy session can have eight pairs of circuits for its short streams instead of one, and as many for bulk. They count toward the service's limit of at least 64 per guard, at which it closes those without streams first.
The session also takes a larger share of saturated relays, as a path to an exit does: the other client's goodput fell from 5.5 to 8.4 Mbit/s to 4.4 to 7.1.
A service can cause these builds by delaying receipts. It could already cause them by closing circuits, and they draw on the same eight third hops.

The check's longer stalls during faults were not measured again.
