# When a slow exit's windows are announced

This continues [the generated network's slow exits](generated-network.md), whose variants all lay on one curve of delay against goodput.

## Method

A temporary patch logged every cell at both ends of each link, and every packet of the exits' lines with its TCP header. A script followed each exchange over 17 steps, subtracted the flow's shortest time for each,
and replayed the packets through the downlink's shaper. The packets' timestamps gave the uplink's queue.

Single exits ran in virtual time on Linux 7.3: `regional-exit` with six middles of 5 Mbit/s in two regions, and 55 chats with pauses of 1.1 to 3.2 s. A second form opens the chats and five downloads within 10 s, as a generated network does.
The p99 of a few runs varies by 5 ms. So variants are compared by the p90 of the exchanges, and by the p97 of the downlink's queue over time. Goodput is the downloads' payload in percent of the line.

## Where the time goes

160 relays on 32 cores, in real time, with a prototype of the changes below, flights scheduled at 97%, and a pacer's overdraft of 4 ms. Packets were 1.5 ms late at p99. The run has 15,790 traced exchanges from 11 s on, with a p50 of 13.5 ms and a p99 of 38.5.
Exchanges of the first 11 s had a p99 of 49. The table covers both.

| Step, in ms | Mean | Mean of the slowest 3% | The same in the first 11 s | Exchanges that waited over 25 ms there |
|---|--:|--:|--:|--:|
| From the client to the exit's line | 2.3 | 5.8 | 10 | 5 |
| The exit's downlink, for the request | 1.5 | 6.8 | **11** | 15 |
| The exit held the request | 0.4 | 1.9 | 5 | 6 |
| The exit's downlink, for the answer | 3.8 | **11.0** | **13** | **39** |
| The exit's scheduler, and its uplink's queue | 2.4 | 5.1 | 8 | 10 |
| The rest of the way to the middle, with congestion windows | 1.6 | 4.4 | 3 | 13 |
| From the middle to the client | 2.3 | 5.5 | 4 | 3 |

The floor is still about 14 ms. Uplinks of exits with one to three downloads were used to 65 to 84%, and those with six or more to 86 to 97%. The downlinks' limits were 86 to 96% of their lines (p10 to p90).

## Causes

**1. Flights did not arrive when they were scheduled.** Any `recvmsg` ends in `tcp_cleanup_rbuf`, also with `MSG_PEEK`, and that sends the pending ACK if two segments are unacknowledged.
An exit peeked while a stream waited for its turn. The turn then had no ACK to send, and Linux announced its window with the next arrival, 1 to 80 ms later in one trace. So the schedule described flights that came at other times,
two turns often became one flight, and a flight cost two ACKs. The unit model could not show it, because its servers see a window as soon as the buffer has room.

On a loaded line below 35 Mbit/s, a transfer now waits for its turn without a peek. After 40 ms Linux sends the ACK anyway, and the exit peeks. The first 36 kB of an answer never wait.

**2. A near server's window stayed at 1,920 bytes.** Since Linux 7.1, a smaller buffer lowers `rcv_ssthresh`. Only an arrival raises it, and only to the space that is then free, so a window stays up to a segment below its buffer.
A turn opened the whole segments that it had read, and one more: two. The flight was again one segment and 472 bytes, for as long as the download lasted.

A short segment now counts as a whole one, unless turns wait for the budget most of the time. Then the line is full without it.

## What each change gains

| Downloads | Variant | Runs | Goodput, % | Exchanges' p90, ms | Queue's p97, ms |
|--:|---|--:|--:|--:|--:|
| 4 | Before | 2 | 56.2 | 21.4 | 11.0 |
| | **1** | 2 | 57.5 | 19.1 | 9.6 |
| 1 | 1 | 2 | 46.8 | 13.8 | 4.8 |
| | 1, and 2 always | 2 | 51.8 | 15.3 | 6.1 |
| 2 | 1 | 2 | 52.1 | 14.5 | 5.5 |
| | 1, and 2 always | 2 | 57.8 | 15.6 | 6.6 |
| | **1 and 2** | 3 | 57.7 | 15.5 | 6.1 |
| 5, opening | 1 | 4 | 58.3 | 20.9 | 11.0 |
| | 1, and 2 always | 4 | 62.8 | 23.6 | 12.8 |
| | **1 and 2** | 3 | 60.7 | 22.0 | 11.5 |

Change 1 leaves the old curve, by about 6% of goodput or 2.5 ms. The ACKs to servers fell from 2.4 to 1.6% of the uplink. Change 2 moves along the new curve, but mostly at exits whose queue is half that of the others.

Change 1 by itself, with shortened phases on Linux 7.3, as the mean of two seeds:

| | Excess p99 before; after, ms | Mbit/s |
|---|--:|--:|
| `exit-downlink` | 31.6; 25.6 | 14.9; 14.8 |
| `symmetric-10` | 24.1; 22.8 | 7.03; 6.98 |
| `symmetric-slow-exit` | 24.6; 23.3 | 7.74; 7.67 |
| `distant-links` | 45.9; **47.9** (39 and 56) | 3.41; 3.47 |

With both changes, `regional-exit` added 12 to 44 ms, with a median of 24, at 2.86 to 3.05 Mbit/s (three fresh seeds on each of three kernels). It had missed its 2.8 Mbit/s in four of five runs on the newest kernel.

The commit "Let a short window grow also while the budget limits" has the variant "2 always".

## At full size

160 relays on an idle host with 32 cores, alternately, with three fresh seeds. Packets were 0.4 to 0.5 ms late at p99. The new build also has that day's other changes, among them the smaller overdraft, so the gain is not these two changes' alone.

| | `b72fde2c` | Now | Required; aim |
|---|--:|--:|--:|
| Added p99 across saturated relays, ms | 43, 38, 36 | **40**, 34, 32 | 35; 28 |
| The same in the first 15 s | 66, 59, 47 | 44, 36, **55** | 50; 28 |
| Excess p90; p99 of all probes | 22 to 24; 41 to 48 | 22 to 23; 38 to 42 | |
| Longest gap of a download, ms | 611, 626, 803 | 655, 623, 623 | 1,000 |
| Downloads, Mbit/s | 62.3, 63.8, 65.6 | 61.3, 63.6, 66.3 | No less; 72 |
| Uploads, Mbit/s | 7.6, 8.3, 5.5 | 6.9, 6.6, 7.3 | |
| CPU time of all relays, cores | 9.0 to 9.1 | 8.6 to 9.0 | |

The medians meet the required figures, but one run of three misses each delay, and the ranges overlap. **The 4 to 10% of goodput that single exits gained did not show.** We had expected about 5%, and have not found why.
The paths that a run draws move its goodput by as much. In an earlier batch, on a host that was short of CPU time, one prototype's run had 42 ms for all traced exchanges where the unchanged code had 56, but their packets were 2.6 and 4.3 ms late, so that shows nothing.

## Tried and not kept

Each has change 1. The first four have four downloads and two runs, and the others five downloads that open, and three or four runs.

| Variant | Goodput, % | p90; queue's p97, ms | Verdict |
|---|--:|--:|---|
| A turn waits for a gap that fits 80% of its flight | 56.1 | 17.4; 9.1 | On the curve |
| Distant flights scheduled at 85% of the limit, near ones at 105% | 58.0 | 18.5; 10.3 | No change |
| All flights at 95% | 59.0 | 19.8; 10.1 | Within the noise of the rate's estimate |
| The same, and a buffer of one more segment whenever `rcv_ssthresh` limits the window | 59.8 | 20.3; 10.9 | No more than change 2, for a `getsockopt` in each turn. With twice the window in its buffer, Linux also acknowledges at once, and the flow leaves the schedule |
| 2 always, and a download's second flight reserves the line | 63.3 | 27.0; 14.5 | No shorter queue in the first 11 s |
| The same with flights at 87% | 57.8 | 22.8; 11.5 | Worse than change 1 alone |
| 2 always, but at most two segments for a near server while the budget limits | 63.2 | 23.3; 12.1 | On the curve, with a further constant |
| A burst of requests starts at five standard deviations, and answers of up to 14 kB count as small | 59.7 | 21.6; 11.4 | Requests were held for as long: 0.49 against 0.53 ms |

A smaller segment size was not built. By calculation, halving it costs 4% of the downlink in headers, and it would halve the first flight that a closing server can deliver.

The pacer's overdraft put a download's first 16 KiB, which are low-rate, into the FIFOs of the exit, the middle and the guard: 22 to 30 ms each. With 4 ms of the line in its place, the slowest 3% waited 3.7 ms instead of 5.6 in the exit's uplink,
and 2.3 instead of 6.4 after the middle (four runs). The overdraft has since become 13 ms of the line.

## What stands in the way

- **A download's first window.** Its ten segments queue for 24 ms at 5 Mbit/s, and their first ACK, which Linux sends by itself, admits 8 kB more. In the first 11 s, the queue's p99 was 17.5 to 19.7 ms in **every** variant above.
  In generated networks 71 to 85% of the slowest 1% of exchanges fall into the first 15 s, so this sets their p99. Nothing tells a download's request from a chat's, and a smaller window cuts replies.
- **The uplink.** With five downloads it is used to 92%, and the downlink to 86%. Chat's small cells and receipts take about half as much again as its payload, and headers take 6%.
- **Chat's own answers.** They take a tenth of the downlink, and 20 ms of warning are too little for a distant server's turn to yield.
- **Single exchanges wait 30 to 103 ms between the exit and the middle.** They probably share a link with a download that has filled its congestion window. We did not confirm that.
