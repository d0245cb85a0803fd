# A reload that lowered `max_queue_memory` reset transfers that were being read

**Found by** an independent model's test of the operator's tools. An exit with 40 downloads was reloaded with 1 MiB, and reset 14 to 30 of them within 3 ms. Started with that limit, it refused 14 and reset none.

**Cause.** Eviction at 100% exists for memory that peers take without a reservation. It could not tell that from buffers which the previous limit had allowed.

**Fix.** The new limit applies at once to growth, admission and stalled streams. The threshold for closing others stays at the previous limit until the buffers are below half of the new one.

**Test.** `a_reload_that_lowers_the_limit_evicts_no_transfer_that_is_read`.

**Cost.** A slow reader keeps its backlog for as long as it takes to read it, so the memory falls later.
