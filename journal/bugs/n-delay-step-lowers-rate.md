# A guard took a sudden delay for a slow line

**Found by** `transient-faults:delay200`, in which every relay's packets take 200 ms longer for 10 s. Guards fell from 500 to 75 to 150 kB/s until that ended.

**Cause.** The step itself is no queue, and the controller knows that. But a guard's samples of its clients' links switched between 0 and 200 ms.
It subtracts from each sample the input delay on which the latest heartbeats of two links agree. That was 200 ms after two middles' heartbeats, and 0 after a client's.
Rising runs of such samples fitted a slow line, and three of those replaced the estimate.

A second cause kept the rate down. The delay that a drain had left counted as unexplained for up to 6 s, which stops the return to the estimate.

**Fixes.** A link whose own heartbeat has bypassed the others' delay since it began does not share it. Delay that a complete drain leaves without any loss counts as the route's at once.

| Virtual time, 14 s of load; the route adds 1.2 s | Chat's p99, s | Guards below 200 kB/s at the end |
|---|---|---|
| Before, four seeds | 2.0, 2.1, 3.3, and 20 unfinished exchanges | 6 of 8 |
| The second fix alone | 2.0, 2.1, 3.3, and 16 unfinished | 4 of 8 |
| The first alone, on the two worst seeds | 2.1, 1.9 | 0 of 4 |
| Both, on those and a new seed | 2.1, 1.9, 1.9 | 0 of 4; the new seed was not traced |

In the model, a delay that rises within 0.1 to 0.25 s leaves 30 to 53% of the line used 2 to 5 s later, and 64 to 93% with the second fix.

**Not kept:** discarding a measurement whose drain does not change the delay. It helped one of the model's six cases, since the delay usually still rises during the drain.

**Tests.** `rate_returns_after_a_rise_of_the_delay_that_mimics_a_slow_line` failed without the second fix. `delay_of_other_links_counts_until_an_own_heartbeat_has_bypassed_it` tests a new function, so only the scenario shows the first.

**What remains.** Chat gains 0.6 to 0.8 s beyond the longer route, which was not traced. Spurious retransmissions can still halve a rate for some seconds. The scenario's check of P3 counts the route's own 1.2 s, so it cannot pass.

Cost: none seen in one run each of `home-relay`, `symmetric-10:uplinks`, `symmetric-relay` and `link-identity`.
