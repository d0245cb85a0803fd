# F8 and F9: an exit discarded what it had read before a server's reset

**Found by** an independent model's test of streams (F8: 100 bytes were lost in a relay's pause of 1 s), and by the changelog, which contradicted `docs/failure.md` (F9, K3).
Finding 22 of the release's promise check had seen it for uploads, after which the manual promised only 16 KiB.

**Cause.** To deliver a reset within a second, an exit gave a long transfer 200 ms. An idle stream still counted as one. A client gave more than 16 KiB 3 s.

**Fix.** A reset follows all data before it, and the manual promises that again. See [the rules for stream ends](../stream-ends.md).

**Test.** `reset_follows_the_backlog_of_a_slow_transfer`, in both directions. It failed before the fix. It replaces a test that asserted the loss.

**Results.** F8's reproduction script: 4 of 10 lost before, 0 of 10 after.

**Cost.** The reset of a slow download waits for the exit's backlog.
