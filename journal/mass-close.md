# Closing 20,000 circuits at once

**Problem.** When the peers of `busy-middle` closed all circuits at the end of a run, the last exchanges took
0.5 s. `31efd4d` left the circuits open, which hid the delay. A neighbour that restarts causes the same burst.

`busy-mass-close` closes 20,000 idle circuits at one instant, beside 2,000 downloads and 11,500 low-rate
circuits. Its loaded phase lasts 4 s, so a delay during 40 ms of it reaches the p99.

## Steps

Single runs on 8 vCPUs. Each row adds to the one above it. The idle round trip is 41 ms.

| Change | Where | Added p99, ms | Slowest exchange, ms |
|---|---|--:|--:|
| None | | 391, 360 | 593, 602 |
| A `Destroy` frame may wait for another write | Relay | 241 | 418 |
| One timer and one write per link close its circuits | Peers | 170 | 333 |
| At most 128 teardowns per loop iteration; no backtrace per teardown | Relay; peers | 136 | 293 |
| No stream reset ahead of each `Destroy` | Peers | 14 | 96 |

The first three rows failed the check of the load generator's lateness. We therefore also logged the relay's
counters on every tick, which showed its own two costs.

**Writes.** 20,000 teardowns caused 18,000 writes in 0.5 s. Control frames rank first, so the relay forwarded
almost no cell for the first 0.2 s. Writes that only carry teardowns are now spaced 0.2 ms apart, with a delay of
at most 200 ms. Only a link without pending frames counts, and a delay below one tick is none. So when one
neighbour of a small relay dies, nothing waits. In `busy-link-failure` the last teardown moves from 3.8 to 4.0 s.

**Freeing.** With the writes batched, three loop iterations took 40 ms each. Removing a circuit takes 7 µs,
because its two channels, flows, keys and table entries have all left the cache. Teardowns beyond the limit now
wait in a queue. To the rest of the relay that looks like a frame that arrived later.

## What we got wrong

We expected the last relay change to be enough. But each emulated peer sent a stream reset before its `Destroy`,
even on a circuit that never had a stream, which no real client does. Those cells used to be discarded by the
teardown that followed them. Now they were all forwarded, and reading them took 160 ms.

That is a real limit, though not one of teardowns: cells on 20,000 cold circuits at one instant cost 8 µs each,
and links are read in arrival order. They are also 80 ms of the uplink.

At an exit we closed 15,000 idle circuits at once, and 2 s later 2,000 downloads with their sockets. The slowest exchanges
took 118 and 105 ms, in one run whose delay line was late.

Not built: delaying every `Destroy` toward the exit. It would save 200 writes a second on a busy middle, but it
would spend the margin of the 5 s teardown promise on every circuit.
