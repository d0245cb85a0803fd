# Idle streams took the rate at which an exit discards input

**Found by** a model that tested the [metered drain](n-unmetered-drain.md). Beside 300 idle streams at 20 Mbit/s, a server that answers as it reads timed out
with 115 to 150 kB of a departed application's 400 kB.

**Cause.** The rate was divided among all streams. **Fix.** Only those that drain share it.

**Test.** `idle_streams_take_no_share_of_the_discard_rate`: 33 kB in 10 s before, where over 300 kB are expected. The reproduction script now gets all 400 kB in 4 s.

**Cost.** Streams that start to drain together exceed the rate for one period, until all are counted.
