# An upgrade reset transfers if `max_queue_memory` had been lowered

**Found by** an independent model's test of the operator's tools: 3 of 16 up to 35 of 40 streams were reset, and the command reported success. A reload to the same limit reset none.

**Cause.** [The same bug for reloads](n-lowered-memory-limit-evicts.md) was fixed by remembering the previous limit until the buffers have drained. A new program has no previous limit.

**Fix.** It takes what it has inherited as that limit, plus the streams' minimum windows. That needs no change of the state's format, so it also covers an upgrade from 0.4.0, and a lower limit of the cgroup.

**Test.** `an_upgrade_that_lowers_the_limit_resets_no_upload`, which fails without the fix.

Cost: the process stays above its new limit until the inherited buffers have drained.
