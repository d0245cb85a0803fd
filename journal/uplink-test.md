# Testing an idle uplink

[A test at the first start](capacity-test.md) has replaced this design.

Admission allows one circuit per 3,584 bytes/s of a *measured* uplink, and only saturation measures it. A relay whose
circuits were all idle therefore had no limit. On 10 Mbit/s it admitted 1,000, and when they woke the slowest waited 2.1 s.

## Options

| Option | Verdict |
|---|---|
| Treat the starting estimate as the capacity | Not built. An idle gigabit relay would stop at 139 circuits |
| Test at every start | Not built. A relay has no links yet, and most relays are measured by real traffic before it matters |
| Take one full pulse as a capacity | Not built. One pulse is noisy, and idle circuits cause none |
| **Send padding once the circuits need more than the estimate** | Chosen |

We had rejected the last one before, because one slow peer could make a fast relay refuse circuits for an hour. That
remains possible for a relay with a single link, as it is with a real download. With more links the estimator ignores a
delay that only some of them have, and the test uses up to 32.

Padding is an ordinary bulk flow, so the estimator needed no change, and priority, pacer and in-flight caps protect the
open circuits. It is a cell for circuit 0, which receivers already discarded. Only listed relays get it, since a client
may pay for its traffic.

## Results

Circuits open evenly over 8 s through three cold relays, and all start a download 2 s later. The harness is that of the
[promise check](promise-check.md), on four shared vCPUs. "Before" is bad5c25. Each figure is one run.

| Uplink, opens | Version | Admitted | Longest gap, s | Added p99 in the first 10 s, ms | In the next 20 s, ms |
|---|---|--:|--:|--:|--:|
| 4 Mbit/s, 300 | Before | 300 | 1.06 | 297 | 96 |
| | With the test | 191, 200 | 0.80, 0.83 | 219, 177 | 43, 51 |
| 10 Mbit/s, 300 | Before | 300 | 0.85 | 202 | 18 |
| | With the test | 300 | 0.93 | 176 | 22 |
| 10 Mbit/s, 1,000 | Before | 1,000 | 2.10 | 884 | 323 |
| | With the test | 446, 556 | 0.91, 1.18 | 221, 227 | 24, 35 |

The first seconds still miss P3. 300 simultaneous requests are 180 kB of low-rate cells, or 144 ms at 10 Mbit/s, and no
priority can tell them from a chat message.

## Cost

A test that the uplink passes took 20 to 170 ms (1.1 s once), and 14 to 115 kB at the first step. One that saturates took
1.2 to 4.4 s at the full rate: 1 to 5 MB on home links, 414 MB at 1 Gbit/s with 25,000 idle circuits. The capacities were
within 5% of the shaped rates. A CPU-bound relay with 250,000 circuits ran into the 5 s timeout twice, and recorded no capacity.

## Overshoot

Circuits that arrive during a test are admitted. The table's version (811cf41) stopped at twice the required rate, so a
10 Mbit/s link passed the first test, and began the second only near its limit of 348.

| Variant, 1,000 opens in 8 s | Admitted |
|---|--:|
| Twice the required rate | 446, 487, 556 |
| The same, starting 0.5 s late | 354 |
| **Three times** (659598b) | 341, 363 |

The late start was meant to keep the test's pulses away from the refusals of a burst, and did not change their delay. It
helped here only because the required rate had grown meanwhile.

## A limit before the capacity is confirmed

This limit now [applies only after the timeout](false-refusals.md#the-uplink-test).

A trace showed the estimate within 25% of the link's rate after 0.2 s of padding, and the third confirmation after 2.1-2.3 s.
Everything that arrived in between was admitted. The test now hands admission its estimate earlier. The difficulty is a fast
link whose estimate merely stalls: behind a longer route in `opening-burst`, and for lack of CPU in `busy-circuits-250000`.

| The estimate counts once | 4 Mbit/s, 300 opens in 8 s (limit 137) | 10 Mbit/s, 1,000 in 8 s (limit 342) | `opening-burst` runs with refusals |
|---|--:|--:|--:|
| It is confirmed (before) | 191, 222 | 463 | 0 of 12 |
| It has not grown by half for 500 ms (c4ee035) | 159 | 327 | 0 of 6, but 5 of 6 with exact ACK charges |
| The same for 300 ms | 145, 152 | 327 | 2 of 2, and 5,350 refusals among 250,000 circuits |
| One pulse has filled the link | 157, 158 | 325 | 2 of 2 |
| That, and 300 ms without growth | | | 6 of 6 |
| And the queue has drained, at any time | 159, 165 | 381 | 3 of 12 |
| **And it has drained after those 300 ms** (fc8709c) | 153-176 in ten runs | 325-327 | 0 of over 50 |

Rows three to six were measured with [exact ACK charges](refusal-latency.md#acks-that-were-never-sent). A longer route looks like a full pulse, but its delay never goes away. The sixth row failed because the queue filter reports
no queue until it has eight samples. The limit outlasts the test's timeout, since about one slow relay in fifteen on a large
network never confirmed its capacity and then had no limit at all.

Of 1,000 opens at the same instant on three 10 Mbit/s relays, the independent check's harness counted 865 admitted before,
370-420 or under the limit with the second and sixth rows, and 319 with the last.

Not built: starting the test at a third of the estimate. It refuses nothing wrongly, but far more relays would send padding,
and it does not bound a burst.

## Still open

- Whatever arrives in the first 0.4 s of a test is admitted, so 4 Mbit/s still takes about 20 circuits too many.
- The test's first pulses add 50-230 ms to chat's p99 on three cold 4 Mbit/s hops.
- On a network of several hundred relays the test gained nothing, in one run each. On overloaded machines the longest write
  wait was 2.3 s against 1.5. At normal load, exits that now knew their capacity refused circuits as bulk traffic started,
  which raised the refusal p99 from 12 to 37 ms. We kept it, because without it P4 fails in every run above the limit.
