# A crowd of transfers collapsed when its route became longer (partly open)

**Found by** an independent model's test, in real time. Sixty downloads with equal credentials shared a client's line of 3 Mbit/s, whose round trip then grew by 600 ms.
From 5 to 20 s later they had 12 to 17% of their goodput, and repeated gaps of up to 4.7 s. Version 0.4.0, which gives each a circuit, kept 80%.

**Causes.** Traces of the bulk window, the announced rates and the downlink's estimate showed these:

| Cause | Fix |
|---|---|
| The window took the route for its own queue, and drained with one small cell per round trip, which serves nine streams | A crowded circuit drains with a large cell |
| After measuring the route, it grew by a fifth per round trip | It grows like a new window, up to its earlier rate. The target delay is at least half of the route |
| One cell that passed the window after each probe kept the drain from ever ending. A circuit stayed at 1 kB per round trip | The second lone probe ends it in any case |
| Beside bulk in the other direction it never drained | It does if under 32 KiB arrived in the probe's round trip. More may be the other direction's queue, and the two windows would raise each other |
| Every late receipt shrank it, although the cells had arrived together | The spacing of receipts gives a second rate, which can keep the window but not raise it |
| Hop credit followed the kernel's minimum round trip, which stays for 300 s. Each circuit got about 46 kB per round trip | Credit follows the smoothed round trip once that is 200 ms higher |

| Step | Goodput from 5 to 20 s, in real time |
|---|--:|
| Before | 17% |
| The first two fixes and the fourth | 19%, 16%; no gap over 1 s after the first 5 s |
| Also the last two | 32%, with the endless drain |
| Also the third | 71%, 39% |
| The final code, two runs at a time on two cores each | 74%, 70%, 44%, 28%; two of them had further gaps of 1.1 to 1.2 s |

**Wrong turns.** Growth without the limit of the earlier rate queued 2 to 3 s in the model. Ending the drain with up to 2 kB unconfirmed took those cells' queue for the route.
A late receipt also no longer adds a cell to the window: at 12 kB/s that addition alone was a queue of 0.5 s, and an existing test then failed after an earlier drain.
We did not raise the base round trip without a drain. A relay's turns would pass for a longer route, and nothing would lower it again.

**Tests.** `window_is_restored_within_eight_seconds_of_a_much_longer_route` missed its bound while only a part of these fixes was present. `cells_that_arrive_together_after_their_turn_keep_the_window` failed without its rule.
`drain_ends_although_a_cell_passes_the_window_after_each_probe` was not run without its fix. Credit has only the scenario `longer-client-route:single`, whose 20 s carried 1.50 Mbit/s instead of 1.31 (one seed).

**What remains.** The step itself gives a gap of 0.7 to 1.6 s, against 0.7 to 3.8 s with 0.4.0 (`longer-client-route`, virtual time). Goodput is low for about 12 s.
In the real-time runs the client's downlink estimate also fell to a quarter, because the input was window-limited while the delay rose, and it returns by only 10% a second until senders fill it.

Cost: a circuit whose drain has met a relay's turn keeps a queue of up to half of that wait, instead of 150 ms. Hop windows grow beside a queue of over 200 ms.
