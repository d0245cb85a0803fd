# A `bandwidth_rate` above the line's rate disabled the uplink test

**Found by** an independent model's test of operation. A middle on a line of 2 Mbit/s had `bandwidth_rate = "50 Mbit/s"`. It admitted all of 600 sessions, where 69 fit, and every download then stalled for seconds.

**Cause.** The ceiling counted as a measured capacity, so the relay neither tested its uplink nor made a burst wait for a test.

**Fix.** The ceiling still limits admission, but the uplink counts as unmeasured until it has a measured capacity, or an estimate of 75% of the ceiling. A test thus never fills a line whose ceiling is right.

| The independent script, real time | Admitted | Longest gap, s |
|---|--:|--:|
| Before (1 run) | 600 | 13.5 |
| After (2) | 175 and 226 | 0.8 |
| 10 Mbit/s under a ceiling of 100, with 2,400 sessions: before (in the independent test), after (1) | 2,400; 447 | 2.3; 0.5 |

Without the key, the independent test had 205 to 267 admitted. With a ceiling at the line's rate, it is 69 as before.
In virtual time, `cold-burst` with a ceiling of ten times the line had waits of 1.3 s in two of two runs before, and under 1 s in two of two after.

**Test.** `bandwidth_rate_far_above_the_estimate_leaves_the_capacity_to_be_measured` fails if every ceiling counts as proved.

**Cost.** A relay with a ceiling above 5.3 Mbit/s now pads for tests as others do, within that ceiling, and can refuse a burst momentarily.

**Unchanged.** The ceiling is the claimed weight until a test or load has measured the line. An endpoint runs no such test, with or without a ceiling.

## TLS handshakes

An independent model's test ran `connection-flood` with a ceiling of 50 or 100 Mbit/s on its line of 10. Chat gained 9.4 to 12.3 s (4 runs).
Handshakes were paced at 40% of the ceiling, so they filled the line, and built no backlog that would have started a test.

**Fix.** While a node has circuits, an unproven ceiling only bounds the estimate, which paces the handshakes as it does without a ceiling.

**After.** Chat gains 5 to 10 ms (4 runs), 8 to 10 ms without a ceiling (2), and 0.1 ms with a ceiling at the line's rate (2).

**Test.** `unproven_bandwidth_rate_is_no_capacity_for_handshakes`.

**Cost.** By reading, a correct ceiling above 5.3 Mbit/s no longer spares an unmeasured node [the late refusals](f54-refusals.md) of a flood.

### The same rule throttled endpoints

An endpoint runs no uplink test, so handshakes never raised its estimate. Another model's test sent 400 connections to one with a correct ceiling of 100 Mbit/s: 166 to 252 were refused after 1.5 s, in six of six bursts.
The rule now applies only at a node that runs the test, and all 400 were accepted within 0.7 s in three bursts.

**Test.** `bandwidth_rate_paces_the_handshakes_of_a_node_without_an_uplink_test` needs the new parameter, so it could not run before.

**Open.** By reading, a flood of handshakes can still fill the line of an endpoint whose ceiling is too high. No test shows that.
