# F28: two colluding links lowered a node's downlink limit (partly fixed)

From [the ingress record](../ingress.md). The documents said that the limit stays at 80% of the highest input.

**How it showed.** It was far worse. While two liars are the only sources, their delay is unanimous, and each false queue lowers that floor too. In the downlink model of
50 Mbit/s the limit fell to 0.5% of the line, and stayed there after an honest peer had started.

**Fix.** A FIFO delays every source, and a queue per flow the fastest. So a source without delay, about as fast as two others with over 20 ms, disproves their queue.
While one does, a second floor grows by a factor of e per second (`ingress/disputed_delay.rs`). Below a quarter of the highest input, a source of any rate counts.

The honest peer offers 0.5 of the line, starts 5 s after the lies, and is measured from 15 to 30 s:

| Liars | Before | After |
|---|---|---|
| 0-100 ms each second | 0.002 | 0.500 |
| The same, ignoring their rate | 0.175 | 0.500 |
| 0-400 ms every 4 s | 0.001 | 0.500 |
| 0-18 ms each second | 0.152 | 0.152 |

**Failed attempts.** A witness in the present sample alone fixed only the second row: a starved peer sends so rarely that the liars are mostly unanimous, so a witness now lasts 0.5 s.
A floor capped at 1.25 times the input left the third row at 0.002, because the liars' own limits kept the input below the floor.

**Cost.** None seen in three seeds on Linux 6.12. Median added p99 in ms, before and after: `many-links` 13.0, 14.4; with `fq_codel` 23.9, 22.3; `distant-links` 47, 54;
`relay-downlink` 4.1, 5.0; `jitter` 2.1, 3.8. Goodput and the number of failed runs were no worse. Three seeds cannot exclude a few milliseconds.

**Open.** A false delay below 20 ms is what the start of a real queue looks like to sources that are sampled at different times. Liars that send more than any honest source are
what a queue per flow looks like. Heartbeat times are the peer's own claim, so a receiver cannot tell.

**A lower threshold** of 10 ms passes the fourth row, but a real queue then counts as disputed: `the_queue_of_a_line_that_slows_tenfold_drains` fails. Liars would also just stay below any new threshold that is above
the delay to which the estimator reacts. We kept 20 ms, and did not try another on real lines. Unlike the other two items of F28, this one is not shown to be impossible: an estimator that tests a claimed queue
by raising the limit might tell, but that is a new rate controller.

**Tests.** `two_peers_with_a_long_false_delay_slow_no_peer_that_starts_later` has the first three rows. `two_peers_with_a_short_false_delay_slow_no_peer_that_starts_later` is expected to fail.
