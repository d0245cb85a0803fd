# F55: a longer route to a server halved an exit's goodput

**Found by** an independent model's test of traffic control: after a server's round trip grew by 55 ms, six downloads moved 4.0-5.3 Mbit/s instead of 8 on 0.2.0.

**Cause.** A stream's window is sized for the round trip of its handshake. The reworked windows passed the reproduction script, but still never raised that round trip.
They passed because six windows of the least cap, 17 kB, nearly fill 10 Mbit/s.

**Fix, in part.** If the refills of a closed window are over 10 ms late for 3 s and eight samples, the shortest of them becomes the round trip, and the window's size follows it.

| Downloads on 20 Mbit/s, unit model | 1 | 3 | 5 | 6 | 7 | 8 | 11 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Use of the line before, % | 13 | 38 | 58 | 49 | 86 | 94 | 97 |
| After | 13 | 38 | 58 | 100 | 86 | 100 | 100 |

The reproduction script then measured 7.6-7.9 Mbit/s in ten runs, and its control 8.1.

**Few downloads** reopen their windows before they close, and so give no such sample. `ingress/flight_timer.rs` times the first byte beyond each window's previous edge instead. A server that merely sends
slowly is late too, but a larger window makes it later still. So a longer round trip is a trial that ends if the samples rise again. In the unit model, one to seven downloads now use over 90% of the line.

| Mbit/s of about 8.2, virtual time | One download | Three |
|---|--:|--:|
| Before | 3.5, 3.6 | Not run |
| With the minimum of each second's samples (10 runs each) | 3.0 to 7.5 | 3.6 to 7.6 |
| With their mean, as kept (6 runs each) | 7.5 to 7.8, and once 3.2 | 7.2 to 7.8, and twice 2.7 or 3.4 |

The minimum passed the unit model. A real kernel sometimes offers more than a turn has granted, so it was 24 to 45 ms for a round trip of 65, and trials failed at random.

**Open.** Three of those twelve runs stayed slow, all on Linux 6.12, and were not traced. In a trace of the previous row, the estimator took the longer route for a queue, and halved the rate for 12 s.

**A shorter route** was suspected of lowering goodput too. We could not confirm it: 55 ms less gave 8.2 to 8.4 Mbit/s with one or six downloads (four runs before these changes, three after).

**Tests.** `downloads_fill_the_line_again_after_their_route_has_become_longer` has the six downloads. Its variants for one and for a few fail without the trial.
`longer-server-route.toml` was an expected failure until [limits rose by themselves](../rising-limits.md), and must now pass.

**A further attempt.** In a traced slow run, the new round trips were 39, 46 and 55 ms instead of 65, and the rest counted as delay. Taking the mean of the late refills gave 60 to 62 ms,
but 11 of 24 runs stayed below 6 Mbit/s, against 3 of 12, so it was not kept. In two traces the limit then stayed flat for over 10 s, at 67 to 75% of the line, while servers reported almost no delay.
The next place to look is how the downlink's estimator recovers from the false queue.
