# Loopback and pauses distorted capacity tests

**Found by** an independent model's test of the directory. A relay beside an authority took its line of 10 Mbit/s for several Gbit/s. A relay that was paused during its first test got a weight of 8 kbit/s.

**Cause.** The relay recorded the rate of any authority's test as a lower bound of its line. The authority took a test without replies for a result of 0.

**Fix.** A test from the relay's own host records no rate. A test with 2 s between two replies has failed, and the first failure of a series is repeated after ten epochs. A liar gains nothing by that, since it could always close the connection.

**Still open.** A busy relay returns 1.7 to 2.8 of its 10 Mbit/s, because its downloads keep more than the test's 10 ms queued on its downlink.

**Test.** `test_by_an_authority_on_the_same_host_changes_no_rate_of_the_line`, `test_that_a_pause_interrupts_gives_no_result` and `only_the_first_failed_test_is_repeated_within_minutes` fail without the fix. The cases now give 9 Mbit/s, and the weight of an untested relay.

**Cost.** One further test for a relay that fails all of them.
`test_keeps_its_safe_rate_behind_the_queue_of_other_traffic` shows that on a model. A floor of the window at `safe_rate` is the next thing to try, with a sweep of `capacity-tests` for its cost in delay.
