# F45: streams that share a circuit waited behind new downloads

**Found by** [the promise check with failover](../promise-check-failover.md), finding 14: waits of 1 to 6 s, and 11 s after a fault.

[Shared circuits](../../journal/shared-circuits.md) has the cause, the options and the fix, which lets the quiet streams leave. [The fix for F44](f44-upload-behind-download.md) also drains a young download's surplus.

| Slowest chat exchange, seeds 43001 to 43010 on Linux 6.1 and 6.12 | Before, three seeds | Now |
|---|---|---|
| `shared-cold-start` | 1.4 s | At most 0.55 s |
| `shared-cold-start:fault`, with two faults | 3.4 s | Under 1 s in 19 runs, and 1.06 s in one |

In the reproduction script's random load, on a busy host, chat had a p99 of 123 ms with shared credentials and 117 ms with its own. The record had 340 to 1,100 against 30 to 50.

**What remains.** A chat on a circuit where a download starts still waits for a probe timeout, a build and a move, which is 0.2 to 0.5 s once. [Uploads that start together](n-shared-uploads.md) have their own entry.

**Test.** `silent_stream_is_reported_behind_the_queue_of_a_new_transfer`, and the scenario.
