# Outcome queries caused the eviction of new requests

**Found by** an independent model's test of [the previous fix](n-connect-outcome-queries.md). With 256 descriptors and 105 waiting commands, 24 of 40 applications that took 0.3 s for their request were closed.

**Cause.** A query yielded its permit to a complete request, but not its slot to a new connection.

**Fix.** With no free slot, the listener revokes a query before it evicts anything: 0 of 80.

**Test.** `waiting_outcome_queries_cause_no_eviction_of_a_request` failed before.

**Unchanged.** Displaced commands poll five times a second. 900 of them cost the client half a core.
