# Testing a line, and verifying a claim

## Problem

Two things were guessed.

- **A relay did not know its line until load had filled it.** Three kinds of padding test ran on demand, [while users waited](uplink-test.md): for idle circuits, for TLS handshakes and for
  low-rate traffic. Admission and the handshake pacer each had a mode for "unmeasured", and a capacity was forgotten after an hour and at every restart.
- **A weight was the relay's own claim**, or twice its past traffic. From a cold start every relay claimed 5 Mbit/s, and `unequal-relays` carried 65 to 74% of its maximum flow.
  A model gave 85% for equal weights and 95% for true ones, before the lines' efficiency of 87% (a prototype's figures). The only defence against a liar was a cap of 32 times the median, which also capped an honest relay of 10 Gbit/s.

## Options

| Option | Verdict |
|---|---|
| Send padding cells to other relays at the start, and let the rate controller find the line | Not built. The controller needs 1.2 to 4.4 s of saturation to confirm a capacity (414 MB at 1 Gbit/s). It measures one direction, and a network's first relay has no peer |
| One-hop test circuits from the authority, as in Tor's proposal 316 | Not built. The authority would need a data path, and the relay a traffic class in both of its controllers |
| Trains of packets, timed at the receiver | Not built. They are the cheapest, but `fq` and BBR pace a train, and a shaper's burst passes it. A liar inflates the result without limit by withholding the first segment |
| **Requests and replies of chosen lengths on directory connections, under a window that delay bounds** | Chosen |

One driver and one responder serve all three measurements. Long requests with short replies measure the driver's uplink, and the reverse its downlink. Random bytes that must
come back measure what a relay can forward. The window follows FAST TCP: each round trip scales it by the target round trip over the measured one. That single rule doubles the window on an idle line, and holds 10 ms of queue beside circuits.

An authority is the peer, because a relay knows the authorities before it has a list.

## The first test

It ends when three rounds' median delivery rates agree within 10%. We first planned to end it at a standing delay. But the kernel's congestion and receive windows also double once per round trip, so data waits in the socket throughout the rise.

Two runs in virtual time, with all relays testing against one authority at once:

| Line, Mbit/s up and down | Round trip, ms | Uplink | Downlink | Seconds for both |
|---|--:|---|---|---|
| 0.5 and 4 | 10 | 0.5, 0.5 | 4.0, 4.0 | 1.0 |
| 2 and 50 | 10 | 2.0, 2.0 | 50.0, 50.0 | 0.6, 0.7 |
| 10 | 150 | 8.6, 9.8 | 9.9, 9.6 | 8.6, 8.1 |
| 12, fq_codel | 10 | 12.0, 11.7 | 11.8, 11.8 | 0.4 |
| 12, CAKE | 80 | 11.0, 11.1 | 11.7, 11.2 | 3.8 |
| 20, a FIFO of 5 ms | 30 | 17.3, 19.4 | 19.4, 15.0 | 1.5, 1.1 |
| 20, a burst of 100 ms | 10 | 19.8, 19.8 | 19.9, 19.9 | 1.2 |
| 20, jitter of 15 ms | 10 | 19.1, 18.3 | 19.7, 19.8 | 0.7 |
| 20, 0.5% loss each way | 20 | 20.2, 20.0 | 19.7, 19.0 | 1.0 |
| 200 | 30 | 199.9, 200.0 | 199.7, 199.9 | 1.3 |
| Unshaped | 10 | at least 800, at least 612 | **251**, at least 800 | 0.8, 0.4 |
| Unshaped, 0.5% loss upward | 10 | **101, 66** | at least 800, at least 612 | 0.9 |

No result was more than 1% too high. The bold ones are false capacities, which only load corrects.
A run of three relays costs 0.6 s more CPU time in a sweep (2.8 s against 2.2 for an empty scenario). A relay on loopback skips the test.

### What went wrong

- **A true downlink rate made `cold-wake` eight times worse:** chat gained 383 to 427 ms, against 15 to 79 before. The exit had 10 Mbit/s up and an unshaped downlink. It had paced its 300 requests by the
  assumed 8 Mbit/s, and now let all first flights arrive at once, which then queued for the uplink as low-rate cells. The downlink's controller now learns only what the relay can forward, and chat gains 14 to 53 ms (three seeds each).
- **Behind an uplink of 2 Mbit/s, an unshaped downlink measured 26 to 37 Mbit/s**, because the test's own requests and ACKs filled the uplink. Beyond ten times the uplink, a result is now a lower bound.
- **Assuming 800 Mbit/s on loopback** changed what local networks do: a surge no longer withdrew windows, and a hidden service's limit on circuits rose with its guard's weight. Such relays assume nothing.

### The authority's line

The first version took every plateau for the relay's capacity. An independent test started five relays of 50 Mbit/s against one authority of 10: they measured 1.8 to 3.6 Mbit/s, refused 54 of 250 chats, and broke P3 and P4.
With an authority of 3 Mbit/s they refused every download. All our scenarios had an unshaped authority.

| Option | Verdict |
|---|---|
| One test at a time | Not built. The authority's line remains the limit, and 160 relays would wait for minutes |
| Every result is only a lower bound | Not built. A relay of 2 Mbit/s would again admit by an assumed 10 |
| Confirm the result against another relay | Not built. A new network has no list yet |
| **The authority reports a quarter of its own peak rate, divided by the recent tests. Only a result below that is a capacity** | Chosen |

Both networks now admit all 250 chats and carry 36 to 45 Mbit/s (one run each; 40 without any test). A lower bound only ever raises a controller's rate, a claim follows the controller from there, and a refusal for it starts padding at once.
A rate for each direction was wrong: behind an authority with a full uplink and a fast downlink, a relay of 5 Mbit/s took 1.1 for its uplink's capacity, because the short replies queued. The slower direction now counts for both.
The price is that relays which start together beside no faster one get only lower bounds. The figures of the first load below precede this rule; their scenarios have unshaped relays, so it leaves the results conclusive.

## Verifying a claim

The design had the relay report its other traffic, and credited that with up to an eighth. A liar always reports the maximum, so the report was dropped: the weight is the lower of the claim and 8/7 of the result.
A liar thus gains at most 14.3%, and an honest relay confirms its whole claim with 87.5% of its line. Its weight is then the claim itself, without the test's noise.

Only bytes that both leave and return within the counted 6 s count. A median of one-second counts, or subtracting a round trip, would let a relay gain by hoarding bytes or by delaying its first replies. The price is a round trip in 6 s, at most 5%.

An untested relay gets 1 Mbit/s once two thirds of the relays are tested. The design's cap, the tested median, would reward a slow relay for refusing tests.

From a cold start, `unequal-relays` now carries 51.8 to 52.2 Mbit/s, or 83% of its maximum flow (three seeds), and 52.5 and 52.6 on two more with the rule for the authority's line. That gain is the first test's alone, since a testing network verifies no claims by default.
At `e66f9a94` it carried 49.9, 49.9 and 51.1 Mbit/s, or 79.4 to 81.3% (three new seeds). In the slowest run, three relays of 3 Mbit/s used under a third of their lines, and one exit of 7 Mbit/s estimated its uplink at 59%. We did not bisect that.

### Sharing the line with circuits

The test stays outside the data path. `capacity-tests` has chat and downloads on three relays of 10 Mbit/s, one of which is always under test. Without tests, chat's p99 is 92 ms.

| The relay allows the test | Chat's p99, ms | Results, % of the line |
|---|---|---|
| 90% of the capacity, less the low-rate traffic at its start, charged to the pacer so that bulk yields; 15 ms of queue | Within P3 in three runs | 69 to 81 |
| Any rate unless the controller reports a full uplink, still charged; 10 ms | **481, 938** | 62 to 84 |
| **Any rate, uncharged, until its own traffic exceeds a quarter of the line; then 90% of the controller's present rate, less the low-rate traffic, charged** | 115 to 128 | 62 to 76 |
| The same, with the authority 120 ms away | 129 to 136 | 48 to 83 |
| The same, with chat alone for most of the run | 110 to 114 | 75 to 86 |

The first rule had a trap: one slow or hostile authority could give a new relay a tiny capacity, which drew no load and which no later test could exceed.
The second showed that charged bytes must obey the controller. The test's standing queue outlasted every drain, so the estimate fell to a quarter of the line, and chat waited behind the charges.
Under the third, relays whose lines had risen from 3 to 10 Mbit/s returned 9.6 to 9.7 and adopted that rate.

A saturated relay thus confirms only 55 to 95% of its claim. The highest of three results counts, and the error takes load off a relay that has too much, so we left it.
A relay that lies and starves its users during tests can gain that much more than a saturated honest one.

### Fast relays

On one control thread at each end, a test carried 2.3 to 3.6 Gbit/s in real time (three relays, a debug build, a busy host), and chat beside it had a p99 of 9 ms.
The weights' rules give a relay of 10 Gbit/s its whole claim, but no run has yet reached the 8.75 Gbit/s that confirm it.

Not built: occasional long tests against a shaper's large burst, and joint tests of a family or subnet. The threat model names both gaps.

## The first load

Seeds 1 to 3 before, and 1 to 9 after. The change is the first test's alone.

| Scenario | Before | After |
|---|---|---|
| `light-load`: chat gains, ms | 18 to 38 | 4 to 13 |
| `many-clients`: chat gains; the longest gap, ms | 13 to 23; 665 to 733 | 13 to 32; 376 to 452 |
| `cold-burst`: runs whose refusals exceed 10 ms | 1 of 3 | 1 of 9 |
| `cold-wake`: chat gains; the longest gap, ms | 15 to 79; 619 to 772 | 14 to 89; 565 to 605 |
| `stale-capacity`: runs whose slowest open exceeds 3 s | 1 of 3 | 5 of 9, at 3.6 to 3.9 s where we looked |

So `cold-wake` was not a matter of an unknown line: its 300 requests are 144 ms of low-rate cells.

## What remains of the old rules

A node that refuses circuits while it is mostly idle still sends padding to other relays, because a capacity that is too low keeps away the load that would correct it (`stale-capacity`).
A relay that knows only a lower bound admits by that bound. An endpoint knows no authority, so only load measures it.
