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

**Open.** A few downloads reopen their windows before they close, and so give no sample. They stay slow until they end; new streams are not affected, and P4 holds.
Timing the arrival of each window's edge would also time a server that merely sends slowly, and its window would then grow without a bound. The kernel's `tcpi_rcv_rtt`
[was too high for a third of the streams](../server-windows.md#tried-and-removed). We built neither.

**Tests.** `downloads_fill_the_line_again_after_their_route_has_become_longer` has the six downloads. `a_single_download_fills_the_line_again_after_its_route_has_become_longer` is an expected failure.
