# The uplink estimate does not follow a large fall of the line (fixed in the model)

[The classifier's entry](../bottleneck-classifier.md#a-line-that-falls-to-a-hundredth) has the fix. What follows preceded it.

**Found by** an independent model's test of the core. A middle fell from 1 Gbit/s to 1 Mbit/s under two downloads. Its estimate was unchanged 50 s later, and chat took 0.14 to 0.49 s instead of 23 ms.

**Cause.** Writes are timed every thousandth of the estimate, which was now one in 1.2 s. And windows, not the pacer, limited the load, so the queue stood still. The model finds only a queue that follows the bytes.
Where it found one, the rate returned to the old estimate within 2 s, because that falls only after three measurements in a row.

**Failed attempt.** Denser samples during any delay gave 30 a second, but no measurement for 45 s in two runs.

**A fix that we undid** (da695e8). If several links have over 20 ms of delay for 2 s, at under a quarter of the rate, bulk is paced at half the throughput for up to 3 s. If the delay then vanishes, and returns afterwards, the throughput replaces the estimate.
Foreign delay does neither, so an idle relay keeps its rate. The first version slowed cold starts under scattered delays, which three simulations showed, so rates up to 8 Mbit/s are exempt.

| The independent script, after 50 s | Before: estimate, chat p90 | After |
|---|---|---|
| 1,000 to 1 Mbit/s | 150 MB/s, 0.13 s (1 run) | 122-128 kB/s, 13-26 ms (4) |
| 100 to 0.5 | 12.6 MB/s, 0.14 s (1) | 58-60 kB/s, 0.13-0.16 s (3), after up to 20 s |
| 100 to 2 | Not run | 244-255 kB/s, 8-13 ms (2) |

A fall from 1,000 to 5 Mbit/s left no queue (p90 6 ms, 1 run), but short bursts later raised the estimate to 5 MB/s, [as is known](n-uplink-estimate-runs-away.md) on such a short path.

**Test.** `estimate_follows_a_line_that_falls_to_a_hundredth_under_window_limited_load` passed with it, and is now expected to fail.

**Cost.** Under lasting foreign delay, light bulk traffic is halved for up to 3 s, at pauses that double to 64 s. A download that starts then waits at the progress floor. Low-rate flows are not slowed.

**Why we undid it.** Another model's test gave a guard of 100 Mbit/s two clients behind a downlink of 1 Mbit/s, with one download each. Its estimate fell to 1.2 Mbit/s in 5 of 5 runs, and it refused a third user in three; before the fix in none, and after its removal in none of three.
Halving bulk shows that a queue is this sender's, but not that it is on its uplink. That is plain use, and so worse than the old bug.
A veto by any undelayed link is untried. It would not help while the slow clients are the only ones.

With four downloads behind 2 Mbit/s, the older code lowered its estimate and refused too (one run). That is [a bug of its own](n-slow-clients-lower-estimate.md).

We did not restore the fix after that bug's. Its check covers at most eight clients, and only the queues that the model finds. Standing queues at more clients, or at two relays, would still replace the estimate.
