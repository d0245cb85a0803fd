# F5: a message that was written and closed during an outage was dropped

**Found by** an independent model's test of streams: after 85 s offline, neither application was told.

**Cause.** The client probed the closed application, took the reset for a failure, and expired a failed stream after 60 s without a circuit, offline time included.

**Fix.** The engine expires no client stream. Only the pool does, by the time spent online. See [the rules for stream ends](../stream-ends.md).

**Test.** `last_message_and_its_end_or_reset_survive_an_outage`. It failed before the fix.

**Results.** The reproduction script: 6 of 6 lost just before the fix, and 0 of 6 in each of 11 runs after it. One run on the release had also passed.
