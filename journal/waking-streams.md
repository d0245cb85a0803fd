# Streams that wake together, and pages through a full exit

## Problem

With [leased windows](window-leases.md) and the privilege, four scenarios still missed their limits. We logged every packet, every write with its rank, and every request, arrival and turn at the exit.
All figures are from virtual time on Linux 6.12. Log lines did not change a seed's run, so we could trace each failure after it had shown.

| Scenario | Before | Now | Limit |
|---|---|---|---|
| `wake-all:symmetric-10`: runs in which a stream's first byte took over 1 s | 1 of 5; 2 of 5 in an earlier check | 0 of 10, at 898 to 985 ms. In one, an open was refused | None |
| `cold-wake`: added p99, ms | 10 to 81 (4 runs) | 6 to 17 (10) | 50 |
| `used-wake`: added p99, ms | 94 to 123 (4) | 76 to 111 (4) | 50 |
| `exit-pages`: near page, ms; times idle | 753 to 785; 1.46 to 1.55 (4) | 645 to 772; 1.07 to 1.54, median 1.37 (9) | 1.4 |

## `wake-all`: a receipt took the first cell's turn

We expected the exit's full downlink to be the cause. But in most failed runs the 99th percentile of first bytes was below 0.97 s, and a single stream took 1.03 to 1.27 s.
A withdrawn window admits 1,448 and 88 bytes, and the exit left the socket alone for a segment's time between the two. It had already marked the circuit as backlogged. A receipt that was due just then left as a bulk cell without data,
so each relay gave it the lead of a transfer's first cell, and the data waited for 450 ms. Three traced runs had 1, 0 and 4 such cells, and took 1,049, 965 and 1,154 ms.

**Now only the ACK waits, and the segment is passed on.** That alone took five seeds from 960 to 1,154 ms down to 893 to 992.
The test is `the_first_segment_of_a_withdrawn_window_is_passed_on_at_once`.

**The margin stays thin, because the downlink is the limit.** It is over 90% full from the first request to the last answer:

| What the exit's downlink carries, estimated from one trace | ms of 10 Mbit/s |
|---|--:|
| 315 answers of two packets, and the servers' ACKs | 450 |
| The requests | 145 |
| Clients' receipts for the first cells, and the middle's ACKs | 110 |
| Running downloads, and the first answers that show the surge | 60 |
| Loss probes, once the queue exceeds two round trips to the server | 50 |

The path adds 75 ms. Only fewer bytes would help: no probe in a surge's first cell, or a window of exactly one segment, which a scale of 7 cannot express.

| Tried | Result |
|---|---|
| Releasing the surge's requests within 770 ms instead of 700 | No packet is dropped, but early streams wait 1.02 s for their second turn |
| 740 ms | 889 to 1,000 ms in six runs, which is no clear gain |

`wake-all:symmetric-4` took 920 to 963 ms in four runs, all with late refusals. At 10 Mbit/s, in 4 of 10 runs the exit refuses 30 to 175 circuits while the streams open, seconds before they wake, and refusals take 11 to 21 ms. Its line test has then given only a lower bound. We did not change that.

## `cold-wake`: chat waited behind the requests to servers

The exit's downlink is unshaped there, so it released 300 requests faster than its uplink carried them. Each had no recent traffic and ranked before chat, whose request waited for 75 ms.
Circuits had [a limit on wake-ups](bugs/f50-mass-wake.md), but destinations had none. **A released request now counts as a wake-up**, which alone took four seeds from 11 to 82 ms down to 9 to 18.

We first blamed cold congestion windows, and let the floor leave the same margin in them as bulk. The four seeds still took 11 to 82 ms, and without that rule they now take 5 to 16, so we dropped it.

## `used-wake`: two downlinks overflow before any feedback

Chat crosses the guard's and the middle's downlinks twice each, and they hold up to 48 and 62 ms in the first 0.2 s. Four clients write 10 kB each at once, which is 33 ms. The middle then receives requests from one side,
and receipts and answers from the other. No estimate can react within that time, so only the rates of idle links matter.

| Step, each added to those above | Added p99, ms | Cost |
|---|--:|---|
| A circuit counts as idle again after a single write. A fifth had just sent a delayed acknowledgement, and so passed the limit on wake-ups | 94 to 102 (4 runs) | A session's second message waits with a surge |
| An idle link's announced rate is lowered when it is 1.5 times too high, instead of 2 | 60 to 147, mostly near 65 (7) | `wake-all` drops packets in every run, because its requests arrive later |
| That rate exceeds the link's input twofold instead of fourfold | 53 to 67 (4) | `wake-all` has gaps over 1 s in 2 of 8 runs, and five times as many refusals |

No step reaches 50 ms, and the last two trade P4 for P3. We kept only the first, and only from 0.5 s after the write, so that a typist's second key is not affected.
What remains needs a receiver that divides its downlink among low-rate links too, as it does among bulk ones.

**The last two steps have since been adopted.** With [no withdrawn windows](surges-without-withdrawal.md), requests wait for the exit's line anyway, so their later arrival costs no promise. Sampled queues were at the guard's downlink, with up to 42 ms.

| One binary, seeds 1 to 4 | Excess p99, ms |
|---|--:|
| Neither | 74 to 132 |
| The rate is lowered when it is 1.5 times too high | 72 to 95 |
| **And it exceeds the input twofold** | 35 to 46 |
| And 1.5-fold, from 18% of the downlink instead of 25% | 32 to 54 |

Six runs with fresh seeds on Linux 6.1 and the newest kernel had 34 to 58 ms, two of them above 50. Nine other scenarios showed no clear difference in two runs each. `wake-all` was not rerun.

## `exit-pages`: the page's turns waited

On an idle exit, an object of 60 kB arrives within 15 ms. Beside the downloads it took 60 to 200 ms, although its weight was in the hundreds or thousands.

- **A page displaces all 40 downloads at once**, so the floor promotes them together 250 ms later. Each got a whole turn, which stalled the page for 65 ms. Such a turn now opens the least quantum.
- **A turn that waits for half a round trip halves its window.** That suits a long transfer, but a page waits for its own requests' leases. Its windows fell to four segments. A short transfer now keeps its window while its circuit is starved.

| Rules | Near page, times idle | Downloads, Mbit/s |
|---|--:|--:|
| Neither (seeds 1 to 4) | 1.52, 1.55, 1.46, 1.50 | 33.8 to 34.4 |
| Only ignoring a short transfer's wait (seed 1) | 1.74 | 34.1 |
| That, and small turns from the floor (seed 1) | 1.42 | 34.8 |
| **And the window is kept** (seeds 1 to 6) | 1.43, 1.37, 1.40, 1.43, 1.07, 1.36 | 31.2 to 33.9 |
| The window doubles instead (seeds 1 to 3) | 1.39, 1.49, 1.28 | 32.5 to 33.4 |
| A transfer counts as short from a weight of 16 instead of 64 (seed 1, against the third row) | 1.43 | 34.3 |

Seeds 9001 to 9003 then gave 1.54, 1.23 and 1.36, against 1.37 to 1.58 before. A run has only about six pages, so single seeds say little. The 1.07 comes from a slow idle median; that run's pages took 688 ms.
Small turns for every promoted stream lowered the unit model's use of the line to 85%, so the rule applies only if a short transfer has had a turn during the wait.
The unit model shows no gain from these rules, because its circuits and windows have no overhead, so only the scenario covers them.

**What remains.** Each of a page's seven round trips is 9 ms longer, like chat's, which alone gives 1.13. Leases that a page does not use are returned only as a mean, so the downlink is about 80% full while its turns wait.
