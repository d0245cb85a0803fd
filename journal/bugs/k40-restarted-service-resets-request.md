# The first request after a service's restart was reset

**Found by** a model's reading of two promise checks, which had dismissed it, and shown by an independent model's test: 6 of 6 requests failed after the new instance had printed its hostname.

**Cause.** The visitor still had circuits to the old instance, which answered `connection_refused`. That is final.

**Fix.** A stopping service answers `busy`, which proves that no byte has reached the server. The visitor repeats the request with the pool's backoff, and meanwhile fetches the descriptor, so it moves to the successor.
Before, it repeated a busy request once in each round trip, and never fetched while it had a circuit. A new reason would have been final for visitors of 0.4; with `busy` they arrive once the old circuits close.

**Figures.** 0 of 6 requests fail.

**Cost.** A request to a service that is stopping fails only when that has ended. A request that waits at a full service causes about seven fetches in 30 s.

**Test.** `request_reaches_a_restarted_service_while_the_previous_instance_has_streams`.
