# A request to a draining endpoint waited 30 s for its refusal

**Found by** an independent model's test, as a suspicion. It repeated: 30.0 s before and 0.6 s after, one run each.

**Cause.** The client retried `shutting_down` for the whole open timeout. That suits a relay, which the next list may replace, but not an endpoint.

**Fix.** From an endpoint, that refusal counts like a full one. Open streams still wait.

**Cost.** A request no longer waits for the end of a short drain. It failed anyway if it met the closed port before the restart.

**Test.** `request_to_a_draining_endpoint_fails_within_a_second_and_open_streams_remain` failed before.
