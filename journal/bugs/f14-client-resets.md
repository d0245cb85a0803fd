# F14, the client's control plane: resets that were never delivered

The data path's part of F14 has its own entry. These three losses were in the pool and the shutdown.

## SIGTERM during an outage

**Found by** an independent model's test of faults: after SIGTERM in a 5 s outage, the client exited after 3 s, and 6 of 6 server connections stayed open.
The shutdown waited 30 s only while some circuit had a stream, which none has after a teardown. It now waits up to 30 s for as long as any stream is unconfirmed.
After: 0 of 6. Test: `client_that_shuts_down_during_an_outage_still_resets_its_streams`, which failed before.

## A stream that the client times out

**Found by** the same tests, as a suspicion, and by findings 16 and 24 of the promise checks. After 55 s without its exit, or 30 s without an answer to its open, the pool
dropped the stream together with its reset. A far end that returned kept the server's connection for 15 minutes, or 24 h.

The pool now *abandons* such a stream. The application gets its data and its reset, or its failure reply, as before. The stream stays without a socket, and is attached
like any other until the far end confirms the reset, is proven to have stopped, or 15 minutes online have passed. Its builds are 2 s apart, and do not count as waiting resumes,
which would delay other requests' probes by a second. The data path no longer expires a client's streams, so these timeouts are the only ones, and none runs offline.

Tests: `server_gets_a_reset_when_its_exit_returns_after_the_client_gave_up` (real processes, failed before),
`reset_of_a_stream_that_timed_out_reaches_an_exit_that_returns_within_15_minutes` and `reset_of_an_unanswered_open_reaches_its_far_end`.

## Requests after SIGTERM

**Found by** an independent model's test of the first two fixes. A connection that had been accepted before SIGTERM, such as a kept-alive HTTP one, could still open a stream. The shutdown
then waited 30 s for it, and never reset it. Such a request is now rejected, under the lock that the shutdown takes before it starts the resets.
Test: `client_that_shuts_down_rejects_the_request_of_an_earlier_connection`, which failed before.

**Cost.** A client whose far end is unreachable takes 30 s to exit, also for 15 minutes after its streams have timed out. It keeps probing a silent far end for that long.
