# One low-rate burst delayed all chat on a slow line

**Found by** a review of the timing bugs. Answers of 15 kB through an exit of 2 Mbit/s added 56 to 92 ms to another session.

**Cause.** Low-rate writes could run 16 KiB ahead of the pacer at any rate, so the burst waited in the line's FIFO.

**Fix.** The overdraft is 13 ms of a measured line. [The figures](../estimates-after-faults.md#the-overdraft) are then 29 to 33 ms, and 41 on an unseen seed.

**Tests.** `a_low_rate_burst_takes_at_most_20_ms_of_a_slow_line` and the scenario `light-load:bursts`. Both fail without the fix.

**Cost.** None measured. A line that has never been measured still has the 16 KiB.
