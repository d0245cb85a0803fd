# Loopback and pauses distorted capacity tests

**Found by** an independent model's test of the directory. A relay beside an authority took its line of 10 Mbit/s for several Gbit/s. A relay that was paused during its first test got a weight of 8 kbit/s.

**Cause.** The relay recorded the rate of any authority's test as a lower bound of its line. The authority took a test without replies for a result of 0.

**Fix.** A test from the relay's own host records no rate. A test with 2 s between two replies has failed, and the first failure of a series is repeated after ten epochs. A liar gains nothing by that, since it could always close the connection.

**Still open.** A busy relay returns 1.7 to 2.8 of its 10 Mbit/s, because its downloads keep more than the test's 10 ms queued on its downlink.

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
The test pushes against bulk in the downlink's FIFO. Reserving its rate in the downlink's division would need no queue, and is untried.
