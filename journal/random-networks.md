# What random networks showed

## Problem

The target is that 95% of the networks from `finchway testnet random` add at most 30 ms, and that none breaks P3 or P4.
At `21d9a33`, 68% of 200 did, and 16 broke P4. Each mechanism had been tuned on scenarios with one bottleneck and equally long
routes, and a report's queue percentiles did not say which of a dozen queues had delayed the slowest 1% of exchanges.

Figures are added p99 in ms, in virtual time, from **one run** unless stated. Numbers from 1201 are seeds; odd ones ran on Linux 6.1
and even ones on 6.12. Two runs of one seed often differ by a factor of two, because clients draw their own paths. The
controllers of both directions were replaced in the same period, so a pair of figures shows one change alone only where that is stated.

## Method

A temporary patch logged every cell that a node sent or received, with its channel, number, class, wait and credit, and `TCP_INFO`
after each low-rate write. A script joined that with `records.json`, and followed each slow exchange and the end of each gap over its six hops.
It charged the excess over the flow's idle median to the route, a pacer, a congestion window, a server's window, or a router's queue or drop.
The largest part was the cause, and a cause's rank was the number of networks that it failed. Routers were sampled every
50 ms, so the split between a sender's uplink and a receiver's downlink is approximate.

The first 42 networks (`6cee33f`) had 12 misses and 3 breaks of P4:

| Cause | Networks |
|---|--:|
| The downlink of an exit with a symmetric line | 8 |
| A move to a longer route, which was never undone | 3 |
| An uplink estimate of 90 on a line of 57 Mbit/s, which no load had refuted | 1 |
| P4: a download moved, returned, and discarded up to 120 kB of stale cells at 13 kB/s | 3 |

Two facts explain why this target is harder than the fixed scenarios. The loaded phase has 15 s, so **one episode of 150 ms sets the p99**.
And two thirds of the lines have fq_codel or CAKE, where a link is the largest flow. It waits for all others, and
**one dropped packet costs each of its circuits a round trip**, which is 30 ms or more on most of these paths.

The first, third and fourth cause belong to [ingress](ingress.md), [the rate controller](rate-controller.md) and [failover](failover.md).
What follows lay between the mechanisms.

## Routes of unequal length

In the failover scenarios a standby is as long as its primary, so a needless move is free. Here it is up to 120 ms longer.

| Finding | Change | Result |
|---|---|---|
| The queues at the start of load gave two late samples. Chats moved, and stayed | A slow circuit is probed with backoff. After eight timely samples the streams return, if the limit would let them leave again | 1323: 84 to 26. 1321: 45 to 27 |
| The queue was usually over before the move | A route that is over 10 ms longer must also beat the mean of the last 2 s. Recovery is judged against that route | 1385: 36 to 29. `degraded-relay:loss` and `:cpu` recover in at most 0.54 s (four runs) |
| A third circuit, built while both were stalled, displaced the short one as the standby | A shorter former primary wins that tie | Inferred from 1235, and reproduced in the pool's simulation |
| Two stalls of 20 ms used up the move limit, and the second return waited 2 s for it | A stall that ends within its move's deadline needs no token for the return | It caused 1504's 100 ms. Not measured alone |

Deferring moves alone would not have sufficed: in 1329 the overload lasted 4 s, and justified them. A larger burst of moves would have
let transfers alternate more often.

## 200 flows on one 10 Mbit/s relay

About one network in 25 starts this many downloads at once through one such relay. In 1348, chat then waited 8 to 11 s until the end
of the run. Admission was right that there is room: 185 flows need 210 kB/s in small cells. Four faults combined.

| Finding | Change | 1348 | 1358 | 1421 |
|---|---|--:|--:|--:|
| Relays took their only neighbour's downlink for their own uplink, and paced chat at 1 to 3 Mbit/s | Before; after the new rate controller | 11,095; 862 | 311; 369 | 1,917; 5,112 |
| An unloaded exit sent large cells. One for each flow took half of the bottleneck's second, so the floor matched chat byte for byte and no backlog drained | A circuit's bulk uses small cells until its first grant | 100, with 141 downloads refused | 1,011 | 112 |
| **A flow that passed the low-rate ones was charged one cell and served a whole quantum**, beyond the peer's rate. That kept the floor behind. And slow builds raced, the racing ones were refused, and streams failed although their first build was admitted | One cell. A refusal does not count while a build is past that position | 535, none refused | 175 | 74 |
| The uplink test padded idle links with a quarter of the line for 5 s. CAKE gave them their share, and dropped packets of the link with the chat | Padding pauses when a low-rate cell has waited 50 ms | 95 | 118 | 47 |

Small cells cost about 2.4 kB once per circuit. A moved transfer keeps large ones, and takes only 2 KiB from its old circuit: at the
floor, 4 KiB of repeated data were a gap of 1.3 s (1460).

We first blamed the peer's token bucket for the third row, and then the cell size again. Only a list of which circuit sent how many cells
in each 100 ms showed ten where there should have been one. A hint from crowded relays to the exit was rejected, because it would
reveal their load, and an idle relay with many circuits would look crowded.

## Probing behind a queue per flow

Once the downlink estimate was right, the largest cause was the top of each probe: a drop on a link every 2 to 4 s.
Cells show added p99 and goodput in Mbit/s. The columns differ only in the response to a queue that delayed a link by over 12 ms and four cells,
except that the first lacks some unrelated fixes.

| Seed | Headroom up to 6% | Up to 12% | 12%, and a time constant of 6 s | **8%, and 6 s** |
|---|---|---|---|---|
| 1326 | 38 at 14.0 | 42 at 13.5 | 18 at 12.5 | 20 at 13.1 |
| 1400 | 59 at 7.9 | 51 at 7.7 | 0 at 6.9 | 26 at 7.4 |
| 1468 | 82 at 37.9 | 77 at 36.5 | 8 at 33.2 | 16 at 37.0 |
| 1492 | 37 at 6.1 | 26 at 5.9 | 27 at 5.9 | 14 at 6.1 |
| 1504 | 37 at 13.5 | 100 at 13.6 | 19 at 13.5 | 16 at 13.6 |

Headroom alone gains nothing, since the probe crosses it in the same time. The chosen variant costs up to 6% of goodput on these lines.
With the third, `symmetric-10`, `symmetric-slow-exit` and `exit-downlink` kept theirs to within 0.1 Mbit/s.

The same response for the limit of a single link lowered 1543 from 341 to 135. That is still a miss, and
`single-download:200ms-lossy` moved 4.7 Mbit/s against 8.8, so it was not kept.

## Wrong guesses

- Jitter at a higher packet rate, held requests and credit were never the main cause of a miss.
- A low-rate cell behind a download's backlog releases that backlog as one burst. It occurred in 5 of 12 runs, and coincided with one miss.
- No miss was shown to be physical. Every traced one had a queue, a drop or a route that the daemons had caused.

## Result

The final daemon (`9795783`) ran once on each of 200 networks that no tuning had seen.

```sh
finchway testnet sweep random --seeds 7001-7100 --kernels 6.1 --output-directory random-6.1
finchway testnet sweep random --seeds 7101-7200 --kernels 6.12 --output-directory random-6.12
```

| Kernel | At most 30 ms | Break P3 | Break P4 | Median | 95th percentile | Worst | Longest gap |
|---|--:|--:|--:|--:|--:|--:|--:|
| 6.1 | 93 of 100 | 4 | 0 | 11.1 | 36 | 486 | 935 |
| 6.12 | 98 of 100 | 1 | 0 | 10.7 | 26 | 100 | 841 |
| Both | **95.5%** | **5** | **0** | 11.0 | 29 | 486 | 935 |
| `21d9a33`, other seeds | 68% | | 16 | 20 | | | |

The share and P4 meet the target, and **P3 does not**. No other check failed. The share has a standard error of 1.4 points, so other
seeds may give less than 95%. Each figure subtracts this build's own idle p99; `f228ea7` was not run on these seeds.

These runs had no cell log. The table names the longest router queue during the slowest exchanges. Load starts at 15 s and is measured from 21 s.

| Seed | Added p99 | Queue | Time |
|---|--:|---|---|
| 7024 | 486 | A client's 6 Mbit/s downlink, CAKE: 134 ms, with drops | 21 to 23 s |
| 7003 | 402 | An exit's 18 Mbit/s downlink, fq_codel: 103 ms, with drops | 21 s |
| 7049 | 148 | An exit's 11 Mbit/s downlink, fq_codel: 42 ms, with drops | 21 to 22 s, as 36 downloads start |
| 7063 | 139 | An exit's 87 Mbit/s uplink, CAKE, with 37 uploads: 24 ms, with drops | 21 s |
| 7146 | 100 | A client's 5 Mbit/s downlink, fq_codel: 53 ms, with drops | 23 to 24 s |
| 7115, 7068, 7011 | 39, 37, 31 | An exit's line: 10 to 12 ms, without drops | Scattered |

Seed 7099 added 36 ms and was not examined. Each break of P3 is one episode on a symmetric line with a queue per flow, in the first 10 s of load.

The host kernel lacked fq_codel, so real time has only three networks with FIFOs (`random:nodes.*.queue=fifo`, 1701-1703, at `f2206b4`). They added 5, 10 and 22 ms.

## Open

These were traced on builds shortly before the final one.

- Mass starts on a 10 Mbit/s relay still take 6 to 8 s to settle, add 50 to 290 ms after that, and can keep a write waiting for 1.1 to 1.3 s (1348, 1358, 1366, 1421, 1500).
- A hundred BBR servers leave their windows unused, and then use them together (1427, 1513).
- A 5 Mbit/s client with fq_codel and a distant guard loses a packet in each probe (1543).
- A downlink that was measured far too low is later probed to twice its rate, and the measurement is then discarded while the queue stands (1631: 578 ms).
- Each change above was judged on one to five networks that showed its fault. None was removed again in a sweep of ten seeds.
- When 45 chats start at once on an idle network, their first cells wait a round trip or two for a link's initial congestion window, which counts
  packets (1202). That raises the idle p99, and so flatters the added one. Spacing small writes over the round trip was not tried.
