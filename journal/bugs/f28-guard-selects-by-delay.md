# F28: a guard could select middles by delay, with no warning

**Found by** the records of [paths and guards](../paths-and-guards.md).

**Cause.** When a middle's handshake was overdue, the racing build took the same guard with another middle. The late handshake then counted as a success.
In the pool's model, a guard that delayed 190 of 200 middles by 2 s carried 45% of the streams, and 27% of those through the other ten middles, against a fair 5%.

**Fix.** The racing build prefers the other guard, so the delay only loses the guard that circuit. A handshake that loses its race counts toward the warning, at a higher threshold than a
failure (ten middles and 50%, against five and 30%), because honest guards are late more often than they fail.

| Delay for 190 of 200 middles | Streams through the guard and one of the ten (fair: 2.5%), with the old race | With the new one | Warnings in 20 runs |
|---|---|---|---|
| 0.6 s | 4.1% | 2.0% | 0 |
| 1 s | 3.2% | 2.9% | 18 |
| 2 s | 12% | 1.5% | 20 |
| 5 s | 16% | 2.5% | 20 |

Each row is 20 runs of 150 streams, and the products of two rounded shares.

**A failed attempt.** With only the new race, the warning for 2 s fell from 20 runs to none. We guessed that overdue builds which had no faster rival, such as standbys, diluted the share with
successes. Counting them neither way restored the warning.

**What remains.** A standby has to use the other guard than its primary, so that guard can still choose among the path's middles, as can a client's only guard. The warning covers that above its threshold.

**Tests**, both of which failed with 20 of 20 seeds without the fix: `guard_that_delays_most_middles_gets_no_more_circuits_through_the_others`, and `overdue_handshakes_cause_a_warning_only_if_they_fail_or_select_middles`. The second replaces a test
that required no warning for a guard that delays 14 of 20 middles by 1 s, which was this bug. It keeps the case of 60 s, and has two cases without a warning.

**Cost.** An honest guard that is much slower than the other toward most middles gets the warning.
