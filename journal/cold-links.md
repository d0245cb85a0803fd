# Pages over cold links

## Problem

On `regions-real`, 48 relays in three regions with few circuits on each link, nothing waits in a queue. Yet a first byte took 112 ms more than its two round trips at p90,
100 kB took 3.4 round trips where two are needed, and a page of 1.2 MB took 8.0 where five are. A prototype's study had left 412 ms of the page unexplained.

We logged every write with its socket's TCP state, every wait for credit or a peer's rate, and every arrival from a server. Then we removed each limit in turn.
All runs are in virtual time on Linux 6.12. One run of `regions-real` has 85 objects and 47 pages, whose median varies by about 0.15 round trips between builds.

## What we changed

Single paths give paired figures: the mean of 12 pages or 16 objects, in ms, on hops of 41, 71 and 80 ms. A round trip takes 214.

| Change, each on top of the previous | Object | With `initcwnd 32` | Page | `regions-real`: first byte's excess at p90; object; page |
|---|--:|--:|--:|---|
| None | 686 | 640 | 1,567 | 112 ms; 3.42; 8.04 |
| Small records | 678 | 600 | No change | |
| The credit for a burst returns at once | 662 | 572 | 1,503 | 1 ms; 3.34; 8.20 |
| Other work: [rarer heartbeats](heartbeats.md) and [the fastest middle](fastest-middle.md) | 677* | | 1,519 | 1 ms; 3.38; 8.22 |
| Refresh packets | 531* | | 1,365 | 1 ms; 2.92; 7.48 |

\* Exactly 100 kB over relays of 50 Mbit/s. The rows above have 60 to 140 kB.

**Records.** A record of 16 KiB exceeds a window of ten segments, so the peer could decrypt none of it for another round trip. Each hop also stored a whole record before it forwarded any.
Only writes whose last cell is low-rate get small records, and a first flight is low-rate. Bulk writes stay within the window anyway, and keep their large records, so a busy relay seals about as many as before.
These figures are for records of two segments. Their overhead pushed an answer of 14 kB into an eleventh segment, which raised a busy middle's excess p99 from 19 to 25 ms, so they now have three.
We had planned to end one record at the window's edge. But a low-rate write uses an old sample, and the kernel shrinks an idle window only when it sends.

**Credit.** The first flight of an answer looks like a low-rate burst, whose grant waited up to 200 ms for a write to share. The sender then stood still for 106 ms with an open window.
A grant now leaves at once if the last round trip has drained 8 KiB.

**Refresh packets.** After the heartbeats had become rarer, objects behind a hop of 230 ms took 697 ms beyond their propagation instead of 263. The old heartbeats had come within that link's retransmission timeout,
and so had kept its congestion window by accident. Linux counts a socket as idle only after such a timeout without a packet.
A link now does that on purpose for 30 s after its last bulk, with three to five packets a second. That has the effect of `tcp_slow_start_after_idle = 0`, without root and only on these sockets.
The uplink's pacer and the peer's rate still bound the next burst, which is RFC 7661's condition for keeping a window.

It costs a link up to 25 kB after each transfer. A worker sends at most 200 such packets a second, about 0.4% of a core by calculation, and starts no timer while its pacer is the limit.
The link to the guard is always used again. In a network of thousands of relays the other two are warm only for a later page on the same circuit, so `regions-real` overstates the gain for a first page.

## What did not help

| Attempt | Result |
|---|---|
| An initial hop credit of 128 or 256 KiB | Cold: 1,495 ms for the page instead of 1,503. Warm: 1,287 instead of 1,365, but 7.61 round trips instead of 7.48 on `regions-real`. It needs a protocol extension, and would quadruple the queue of every slow download |
| Windows that remember 400 ms, a floor of 192 KiB after a burst, or a later change to short windows | Within 1.5% on four paths, in either direction |
| Larger stream credit | A client with spare memory grants 256 KiB with the open, which is more than any of these objects. With `max_queue_memory` of 16 MiB the page still took 6.33 round trips. |
| Bulk may fill the whole window in slow start | 9 to 15 ms less for an object, but the p99 of chat on that link rose by 50 ms |
| No limit on servers' windows, or a larger one for later requests | No change |
| Ignoring all announced rates, or letting an idle link start at the whole downlink | 8.22 and 8.41 round trips instead of 8.37 |
| Holding an exit's partial cell for 1 ms. Padding added 11 to 30% to a page's cells | 2% less behind relays of 20 to 30 Mbit/s, and nothing on `regions-real` |
| Opening a new link's window with many tiny packets while the exit connects | Not built. It would circumvent the host's `initcwnd`, and mark each open for all three relays |

## Where a page's time goes

These are 147 pages of `regions-real`, with seeds 9001 to 9003. The limit of each page is the larger of five round trips plus the last quarter of its bytes, and two round trips plus all of them, at the rate of its slowest line.

| In ms | Median | p90 | Slowest 1% |
|---|--:|--:|--:|
| The page | 2,004 | 3,036 | 4,607 |
| Its limit | 1,469 | 2,067 | 3,492 |
| Times its limit | 1.41 | 1.70 | 2.42 |
| Waiting for propagation: one SOCKS request and four successive requests | 1,380 | 2,015 | 3,415 |
| All the rest | 636 | 1,136 | 1,480 |

Computing takes no virtual time, and nothing uses a disk. We divided the rest on seed 1, by removing one limit after another. Medians do not add up exactly.

| Waiting for | Median, ms | How we know |
|---|--:|---|
| Windows that an idle link had lost | 177, now removed | 835 without refresh packets, 658 with them |
| Slow start on new links, and hop credit | 225, of which `initcwnd 32` removes 125 | 433 with `initcwnd 300` and unlimited credit and rates |
| Sending: the slowest line takes 209 ms for a page, and little of that overlaps the waits | About 210 | Calculated |
| The servers' own slow start | About 220 | What remains. In the traces each of a connection's four answers takes two or three round trips of 13 to 37 ms to its server |

So the unexplained 412 ms were the last two rows, which no relay controls. A server restarts its window for each request, because the path's round trip exceeds its retransmission timeout.

The slowest pages had a client in Asia and three intercontinental hops, with a round trip of 683 ms. Those farthest from their limit had the shortest path, 89 ms, on which sending and slow start weigh most.

**What stands in the way** is TCP's initial window on a new link, which only root can raise. With `initcwnd 32`, a hop credit of 128 KiB would save another 110 ms (6.64 round trips instead of 6.96, one run).

## Beside Tor

Release builds ran `regions-real` in real time, Finchway on 12 cores and Tor on the other 20. Cells have the median, the p90 and the p99 in ms.

| Seed | System | Chat | Object | Page | The delay line's lateness at p99 |
|---|---|---|---|---|--:|
| 9101 | Finchway | 279, 387, 480 | 845, 1,290, 2,144 | 2,219, 5,275, 6,606 | 6.0, so no result |
| | Tor | 503, 895, 1,161 | 1,638, 2,708, 4,186 | 3,796, 7,728, 8,385 | 2.0 |
| 9102 | Finchway | 302, 497, 598 | 961, 1,551, 2,083 | 3,352, 5,874, 7,888 | 10.9, so no result |
| | Tor | 372, 799, 1,221 | 1,523, 2,434, 4,109 | 4,099, 8,543, 17,449 | 0.9 |
| 9103 | Finchway | 208, 656, 695 | 881, 1,435, 2,009 | 2,137, 4,621, 6,439 | 1.8 |
| | Tor | 403, 669, 1,030 | 1,509, 2,539, 3,427 | 3,802, 10,011, 17,996 | 0.6 |

The valid run has a page in 56% of Tor's time, an object in 3.04 round trips and a page in 7.68. Its first byte was 11.4 ms late at p90, against a target of 10.

**Open:** a page's p90 is 4.6 s in real time and 3.0 s in virtual time, and it grows with the host's lateness. We suspect that stalls lower the estimates of lightly loaded lines, but have no trace of it.

The [figures for Chromium and OpenSSH](../docs/performance.md#web-and-loss) are from the path of `cold-links` with relays of 100 to 150 Mbit/s, and a debug build. nginx and sshd ran in the namespace of a host 2 ms behind the exit.
Each load had a new profile, followed the previous one by a few seconds on the same circuit, and was timed from its `connectStart` to its `load` event. The slowest of five idle loads over HTTP/2 took 2,710 ms, and Tor's 2,956.

## Pages through a saturated exit

`exit-pages` took 1.37, 1.40 and 1.58 times its idle time from the near server, or 715 to 779 ms instead of about 510, and 1.02 to 1.14 times from the distant one. We changed nothing for it.
By calculation, the 40 downloads keep over a third of the line beside six new streams, which alone adds about 120 ms to that page.
