# An upload stayed behind the queue of another

**Found by** an earlier model's test, which was expected to fail: an upload starts on an open stream just after another has queued 8 s of a slow guard's time on their circuit.

**Cause.** A stream with a backlog never counted as blocked, since it would fill the next circuit too. But this one had none of its own data at the head of the queue. The bulk window does not help before its first receipt.

**Fix.** The client notes when a stream's oldest unconfirmed data has followed only other streams' bulk. After 0.5 s without a receipt for it, the stream is blocked, and moves unless it belongs to a crowd.

**Test.** `upload_that_starts_behind_the_queue_of_another_progresses_or_is_reported`, which failed before and is now a regular test.

Cost: such a move leaves up to one window of stale cells. `shared-transfers` with `slow-uplink` and `many-uploads` made 10 and 68 moves, against 10 and 66 (one seed).
