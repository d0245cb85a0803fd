# `status` failed at the descriptor limit if it was slow to write

**Found by** a model that ran the end-to-end tests on overloaded cores: `finchway status` failed with `Broken pipe`.

**Cause.** When `accept` failed, the daemon waited 20 ms and closed every status connection to make room. But Linux allocates the descriptor before it looks at the queue, so at the limit `accept` also fails
if nobody waits. The connection that had just taken the last descriptor then had 20 ms.

**Fix.** The newest connection stays unless `poll` shows another one waiting. We first closed only the oldest, and only then; silent connections kept the reserve, and a reload could not open its file in 10 of 10 runs.

**Test.** `status_command_that_is_slow_to_send_its_request_is_answered_at_the_descriptor_limit` failed with `Broken pipe` before, and passes in 12 of 12 runs. The fix costs one `poll` per failed `accept`.
