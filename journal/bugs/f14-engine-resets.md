# F14, the data path: resets and the data before them were lost

**Found by** an independent model's tests of streams and faults: after 70 s offline, and after an eviction in a relay fault, the server got no reset.
[The pool's part](f14-client-resets.md) covers SIGTERM's wait, findings 16 and 24, and the exit that returns.

**Cause.** The engine expired a failed stream after 60 s without a circuit. An eviction sent one `Reset` and forgot the stream. SIGTERM discarded all unsent data at once.

**Fix.** A stream can outlive its socket and its buffers, only to carry its reset until the echo. Eviction, SIGTERM and the pool's timeouts use that state. At SIGTERM the data goes first, for up to 5 s
with a circuit; a first version with a fixed 2 s would have lost it in any outage. See [the rules for stream ends](../stream-ends.md).

**Test.** `last_message_and_its_end_or_reset_survive_an_outage`, `reset_of_an_evicted_stream_survives_a_fault`, `abandoned_stream_delivers_its_data_and_resets_the_server_once_the_exit_returns`,
`client_that_shuts_down_sends_its_data_before_the_reset`, `client_that_shuts_down_in_an_outage_sends_its_data_afterwards` and `client_that_shuts_down_opens_no_stream`. All failed before.

**Results.** The reproduction scripts: 6 of 6 and 21 of 21 resets lost before, none after.

**Cost.** A client with a stalled stream takes 5 s to exit.
