# Loopback and pauses distorted capacity tests

**Found by** an independent model's test of the directory. A relay beside an authority took its line of 10 Mbit/s for several Gbit/s. A relay that was paused during its first test got a weight of 8 kbit/s.

**Cause.** The relay recorded the rate of any authority's test as a lower bound of its line. The authority took a test without replies for a result of 0.

**Fix.** A test from the relay's own host records no rate. A test with 2 s between two replies has failed, and the first failure of a series is repeated after ten epochs. A liar gains nothing by that, since it could always close the connection.

**Left at first.** A busy relay returns 1.7 to 2.8 of its 10 Mbit/s, because its downloads keep more than the test's 10 ms queued on its downlink.

**Test.** `test_by_an_authority_on_the_same_host_changes_no_rate_of_the_line`, `test_that_a_pause_interrupts_gives_no_result` and `only_the_first_failed_test_is_repeated_within_minutes` fail without the fix. The cases now give 9 Mbit/s, and the weight of an untested relay.

**Cost.** One further test for a relay that fails all of them.
`test_keeps_its_safe_rate_behind_the_queue_of_other_traffic` shows that on a model. A floor of the window at `safe_rate` is the next thing to try, with a sweep of `capacity-tests` for its cost in delay.

## The busy relay

Below its safe rate, a test yields only to a queue of one round trip, which is nothing under a near authority. It now competes as if its round trip were at least 25 ms.
The results are from the original case, in real time on shared cores. Chat's added p99 is from `capacity-tests` with the authority 1 ms away, on three or four seeds of Linux 6.1.

| Assumed round trip | Results on a line of 10 Mbit/s, for each run | Chat gains, ms |
|---|---|---|
| None | 1.7 to 2.8 | 2 to 15 |
| **25 ms** | 1.0, 3.7, 0.9; 3.2, 7.4, 0.8; 5.2, 6.5, 6.9 | 27 to 34 |
| 33 ms | 4.5, 6.4, 6.3; 6.5, 4.7, 7.0 | 25, 44, 49, 185 |
| 40 ms | 6.2, 6.2, 6.2 | 30, 31, 57 |
| Any round trip, up to 40 ms of queue | 6.1, 5.7, 6.4 | 44 to 62, with the authority 20 ms away |

P3 comes first, so this is **only partly fixed**. The highest of three results counts, and the weights became 4.3, 8.5 and 7.5 Mbit/s, but single results are still low. `test_keeps_its_safe_rate_behind_the_queue_of_other_traffic` now passes.
The test pushes against bulk in the downlink's FIFO. Reserving its rate in the downlink's division would need no queue, and was not tried.

## The relay makes room

A trace showed the test at its minimum window, 0.8 Mbit/s, beside 8 Mbit/s of downloads. The relay took from bulk only what the test had sent, and the test grew only without a queue.
So the relay now also leaves a part of its pacing rate unused while the test is below its permitted rate. The queue drains, and the test grows into the gap.

Chat is from `capacity-tests` with the authority 1 ms away and 60 downloads, on Linux 6.1. The results are from the original case, in real time.

| Variant | Results of 10 Mbit/s | Chat's added p99, ms |
|---|---|---|
| Before | 0.8, 5.7, 8.3 | 21 to 73 on eight seeds; 36 to 75 on three others |
| Charge up to 20% of the line as if the test had sent it | 6.2, 6.9, 6.3 | 31 to 61; without the 25 ms, 17 to 549 (three seeds). It also shows the estimator a rate that the line has not carried |
| Leave up to 30% of the line unused, until the test has its whole rate | 7.6, 7.9, 8.3 | 27 to 425; without the 25 ms, 30 to 106 (three seeds) |
| Leave up to 40% of the permitted rate, until the test has 75% of that | Not run | 23 to 46 (eight seeds) |
| **The same, without the rule of 25 ms** | 6.1 to 7.8, in six runs of three tests, at all three positions | 6 to 21 (eight seeds) |

The rule of 25 ms is gone, with its two tests of the window. The case now passes in 6 runs of 6.

**Tests.** `busy_relay_leaves_room_for_a_test_until_that_has_most_of_its_rate` and `reservation_takes_at_most_half_of_the_rate_and_expires`.

Cost: downloads got 4% less in that scenario, in which a test runs all the time. If the authority's line is the limit, up to 36% of the relay's stays unused for the test's 10 s.
A busy relay of 0.4.0 makes no room, and gets the low results of that release again.
