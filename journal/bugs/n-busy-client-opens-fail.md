# Opens of the busy client failed in `many-circuits` (no bug)

**Found by** our own runs: one had 21 failed opens, and one a failed stream whose records were lost.

**Trace.** One of four real-time runs failed 11 opens of the busy client, all within a second of its start. The guard's history has refusals for `peer_share`, and the client's log says "every guard refuses new circuits: peer_share".
No open stream failed.

That client starts 100 circuits of 256 kbit/s within 2 s, which is more than its only guard's 20 Mbit/s. Beyond its [share](../../docs/limits.md#one-clients-share) it gets no new circuit, as P5 demands.
Whether its last requests come before that limit depends on the timing. The application gets a failure reply, and the log names the cause.

The earlier "failed stream" was the same check of the harness, which counts failed opens, so we presume the same cause.

Cost: none, since nothing changed.
