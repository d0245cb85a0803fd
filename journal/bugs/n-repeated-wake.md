# Streams that wake together a second time fill an exit's downlink

**Found by** an independent model's test of [the fix for F50](f50-mass-wake.md). Every 4 s, 50 streams fetch 40 kB each through a 10 Mbit/s downlink. The first time is harmless. Each later one
queues 100 ms in the exit's FIFO, and chat gains 148 to 186 ms at p99 (four runs). Spread over the 4 s, the same requests pass. The daemon before the fix added 167 and 216 ms. **Open; no fix has been tried yet.**

**Suspected cause.** An answer leaves its stream a larger open window than it started with, and TCP cannot withdraw a window. The exit holds a request for at most 0.7 s, and does not charge
the overdue ones, so the answers arrive faster than the line drains. `wake-all` and `cold-wake` wake only once.

**Test.** `repeated-wake.toml` is an expected failure.
