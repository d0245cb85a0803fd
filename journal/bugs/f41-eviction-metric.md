# F41: evicted streams were in no metric

**Found by** an independent model's test of operations: an exit closed 20 streams, and its memory counters showed 9 circuits.

**Cause.** Only circuit teardowns were counted.

**Fix.** `streams_evicted_total{reason}` counts `memory_limit` and `drain_timeout`, and the memory alert includes it. Counting all resets by their reason was rejected: a peer chooses that reason, and could raise the alert.

**Test.** `reset_of_an_evicted_stream_survives_a_fault` checks the counter, which did not exist before.

**Results.** The reproduction script passes. Since [F18](f18-small-memory.md) it evicts only 0 to 2 streams, and counted each.
