# Pages, editors and video beside downloads

## Problem

[The first policy](priority.md) gave a transfer 256 times a download's weight for 2 s, and none after 3 s. It also counted pauses of
under 300 ms as transfer time. With real Chromium and vim beside 60 downloads on 20 Mbit/s, any connection that exceeded 40 kB/s for 3 s
fell to 34 kB/s for good: a feed was 19 times slower than idle, and paging took 5 to 10 s. No scenario showed it, because every
fetch used a new circuit. The workload kinds `query`, `video`, `cancel`, `reset` and `duplex` now do.

Unless stated, figures are for the topology of `feed.toml`, in virtual time on Linux 6.12, as the median and the worst of ten seeds.

## What the prototype ruled out

Three real-time runs each. The page is 1.5 MB beside eight browsers.

| Order | Feed object, s | Page, s | Why it fails |
|---|--:|--:|---|
| Lowest byte count first, 30 s half-life, as in Tor | 2.7 | 59 or more | A download at 38 kB/s settles at 1.6 MB, which a browser soon exceeds |
| Weight from that count | 2.3 | 39 to 42 | The same |
| Weight from time backlogged, no limit | | 2.7 to 5.5 | 52 downloads get 1 Mbit/s together |
| The same, limited to 15% of the link | | 25 to 27 | Reopening pays less, but so does being a page |
| Maximum weight 8 | 0.88 | | |
| **The same, limited to half** | 0.13 | 7.3 to 10.9 | |

A relay cannot tell a 2 MB segment from a page, so fast pages reward reopening. Only [a guard can limit that](client-shares.md).

## What we built

A flow's age grows while it is backlogged and decays in pauses. We changed the prototype in three ways.

- **Weights are relative to the oldest flow.** With absolute ones, 60 downloads that start together use up the limit for 13 s, and a
  feed that starts 10 s later has no advantage.
- **The limit counts excess.** A byte at weight *w* contains 1 - 1/*w* of it. An integrator lowers the highest weight until excess is 57%
  of the service, so every flow keeps 43% of an equal share whatever the browsers fetch. This replaces the prototype's two age
  thresholds and its byte term.
- **Cells carry the age**, in place of a flag for long transfers. A moved download keeps its weight, and so does one behind the bottleneck.

The share is a true trade-off. In the scheduler's simulation, 50, 55 and 58% gave the page 12.0, 11.1 and 10.5 s, and the downloads 51, 46 and 42%
of an equal share. Nine equal browsers in 60% of the link cannot get below about 9.6 s.

## What each part gains

| Without | Scenario | Result | With it |
|---|---|---|---|
| A higher limit for the first 64 KiB | `browsers-40`, 50 KiB fetch | 1,043 / 1,374 ms | 210 / 212 |
| That allowance growing in a pause, then to 256 KiB | `browsers-8`, slower of two pages | 11.4 / 11.6 s | 10.5 / 10.7 |
| A negative age for flows with many short pauses | `paging`, running while the downloads start | Never finishes | 74 / 75 ms |
| Sharing cells | Four streams of 50 B every 2 ms, p99 | 5,670 ms | 86 |
| Draining a collapsed window's queue first | `download-then-reset` | 4,742 / 7,335 ms | 687 / 940 |
| A minimum weight of a third of the mean | The same | 2,462 / 2,769 ms | 687 / 940 |
| Recovery bytes | `surge` with 14 kB bursts, their added p99 in the worst seed | 83 ms | -3 |

We removed the limit on simultaneous low-rate bursts. Added p99 with and without it was 49 and 36 ms in `surge`, 13 and 12 in `typing-burst`, and 67 and 62 in `cold-wake`.

**Small messages.** 100 B every 8 ms is 100 kbit/s of payload but 64 kB/s of cells, and was demoted (added p99 of 4 to 7 s). Holding cells to
40 kB/s would add 20 ms each way to 600 B every 20 ms. So the origin classifies by payload, relays allow 80 kB/s of cells, and only more frequent
messages wait. The wait never exceeds the link's round trip, which exempts request-response traffic on a LAN.

**Nagle's algorithm.** An application's second write waited 40 ms for our delayed ACK. Stream ends now acknowledge a short segment at once.

## What failed

**Measuring age by the queue alone.** A download whose server waits for our window has an empty queue for part of each round. It aged more
slowly, gained weight, emptied more often and stayed young: Jain 0.87 to 0.93, and a feed lost its advantage over such downloads. Time spent
waiting for a window or for stream credit now counts, which gave 1.00 (single runs).

**Counting every prompt refill as such a wait.** An editor that sends two segments every 33 ms then aged, and became a download after 20 s (p99 6.7 s).
A short last segment now shows that the server had no more.

**Marking by arrivals alone.** A backlog in the kernel arrives once, while the circuit's queue empties many times. One download in 60 lost its mark, and took three shares.

**A minimum weight inside the limit.** It hid most of the excess, so the limit took 25 s to fall when eight browsers started, and a page aged into a download
meanwhile. Ignoring the minimum throughout gave downloads half an equal share and the page 13 s. It is now ignored only while weights exceed 32, on the evidence of single runs.

**Letting any idle circuit gain allowance.** Circuits built in advance arrived with 256 KiB each, which used up the whole share: a 50 KiB fetch
beside 40 browsers took 650 to 790 ms (three runs).

**Leaving first flights uncounted.** They are low-rate, and are a tenth of a browser's bytes. Downloads got 40% of an equal share in place of 43%.

**A floor that waits 250 ms, and at least 450 ms after a service.** Each later hop added its 250 ms, and `typing-churn` had gaps of 950 ms. With
half that wait they are 580 ms. The long interval also made downloads look stalled during a failover, so it applies only among many flows.

**Weights per worker.** A page that is alone on its worker is the oldest flow there. Workers now merge their ages and limits every 5 ms.

## Downloads that start seconds apart

A weight doubled for each 1.7 s by which a flow was younger than the oldest, beyond the first second, and ages stop at 21 s. So a download that started 3 s late had 2.3 shares for 18 s.
By calculation, starts that are spread evenly over 3 s give a Jain index of 0.92, and single runs of [a busy exit](busy-exit.md#equal-shares) with such starts had 0.84 to 0.93.

The difference that gives no weight now grows by a quarter of the younger flow's age. A new flow keeps its whole weight, and one that is 3 s late is equal after 8 s of its own.
In virtual time on Linux 6.12, with two seeds, between builds that also differ in prefetching and the heartbeats' code:

| | Before | After |
|---|---|---|
| `feed`, median object, ms | 123, 123 | 123, 122 |
| `large-object`, ms | 4,523, 4,353 | 3,483, 3,968 |
| `browsers-8`, median page, s | 9.4, 12.3 | 11.6, 8.9 |
| `exit-pages`, near page, ms; Jain index of the distant downloads | 859, 737; 0.978, 0.935 | 784, 869; 0.999, 0.999 |

## Resets and credit behind a download

A download at 20 Mbit/s holds a window of several hundred kB at each hop. When its share falls, that lands in a queue which takes seconds to drain, and
cells cannot overtake within a circuit. We considered a priority frame outside the circuit, but it would be one more signal from exit to guard.
Instead the window reports its surplus, which drains at no cost and does not count as rate. Young flows are excluded, since their windows collapse whenever the limit acts.

Two mistakes followed. The quick drain looked like a fast circuit, so the window reopened and refilled the queue. Ignoring that drain entirely left a window of
exactly one grant, which a sender's leftover credit of under one cell blocked for good. We found that by reading the code after a 3.9 s stall in `segmented-download`.

The exit's own buffers still preceded a server's reset, which took 3.4 s. A server that resets a backlogged download has already discarded its
send buffer, so the exit now flushes for only 200 ms: 0.46 s. Replies, closed streams and slow readers keep the full flush.

## Streams that share a circuit

Loops of 200 kB end before a move can finish, so moving the transfers cannot protect a chat. The chat moves instead: in `shared-credentials` its added
p99 fell from 224 / 394 to 16 / 23 ms. Transfers then need to move only after 3 s, which spares the 25 connections of a page.

Two detectors failed. Treating any stream with few recent bytes as low-rate sent slow downloads after the chat (`shared-slow-circuit`: 1,861 ms, then 8), so
only data in unmarked cells counts. Waiting for the circuit to turn bulk was a move too late: half of such chats had an exchange of over 300 ms when downloads started.

## Real applications

Real time on a busy shared host, one run each, beside 60 downloads. Servers set `tcp_notsent_lowat` to 16 KiB. Tor ran on the same topology.

| Median, ms | Idle | Loaded | Tor, idle | Tor, loaded |
|---|--:|--:|--:|--:|
| ssh and vim: a keystroke | 74 | 74 | 75 | 406 |
| ssh and vim: 30 pages a second | 76 | 78 | 134 | 435 |
| psql: 40 queries of 500 rows, in total | 4,158 | 4,341 | 6,592 | 42,338 |
| Chromium, HTTP/2: 100 kB every 250 ms | 122 | 131 | 157 | 2,993 |
| 1 kB after cancelling a response of 4 s; of 14 s | 416; 295 | 312; 773 | 546; 487 | 19,045; 19,600 |
| 2.5 MB from 25 HTTPS origins, 10 Mbit/s relays (plain forwarders: 3,060) | 3,380 | 4,010 | 3,480 | Over 60,000 |
| The same at 50 Mbit/s (1,350) | 1,550 | 2,860 | 2,140 | 19,960 |

The origins are ports of one address. In the last row Chromium shared three cores with the whole network. We suspect CPU, because `many-hosts`
at 50 Mbit/s takes 800 ms both idle and loaded, but did not confirm it.

The first of these runs took 28 s for the late cancellation. To speed up feeds at a slow exit, short transfers had been allowed to keep their server's
window, which on an unmeasured downlink is large. `cancellation` showed it too: 4 to 8 s, and 0.55 s (three seeds) once such windows shrank again.

## Open misses

Seeds 5001 to 5020, or to 5003 for the symmetric cases, on Linux 6.1 and 6.12.

| Scenario | Result | Suspected cause |
|---|---|---|
| `browsers-8` | Pages take 9.5 and 11.4 s, against 10 | The share. Downloads get 45% of an equal one, so there is room for about 8% |
| `many-hosts` | 1.3 to 1.37 times idle, against 1.25 | One large cell per download every 450 ms is a quarter of 10 Mbit/s |
| `no-credentials` | Added p99 1.8 to 2.4 ms above `saturated-path`; absolute p99 4.5 ms | Ten chats on one circuit exceed the low rate together |
| `large-object:slow-guard` | 4.4 s | The object's windows, not its weight |
| `small-messages`, symmetric, and `download-then-reset:slow-exit`, on 6.1 | Gaps of 1 to 2 s in six runs; up to 220 ms added | Not diagnosed. 6.12 has no such gap |
| `shared-credentials`, 6.12, seed 5016 | One gap of 1.5 s | Not reproduced |
| `steady-streams` | Downloads' Jain index below 0.95 in 3 of 40 runs | A download whose waits are not seen stays young |
| 8 kB every 50 ms on an idle loopback network | 14 ms; 2.7 ms every 300 ms | The pacer's initial rate |

Directory responses and TLS handshakes are still throttled outside the scheduler, and only charged to its pacer.
