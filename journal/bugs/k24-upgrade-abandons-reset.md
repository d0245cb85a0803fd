# K24: an upgrade forgot the resets that a server had not received

**Found by** an independent model's test of the operator's tools. An exit was upgraded during a cut toward a server, and 5 of 5 reset connections stayed open there.

**Cause.** Each [confirmation of a reset](f42-reset-dropped-by-cut.md) is a task, which `execve` ends.

**Fix.** The process lists its pending confirmations from the moment of the reset, not from the task's first poll, and the handover's header has their addresses. The new program starts each again.

**Test.** `upgrades::retained_state::reset_that_a_cut_has_dropped_is_still_confirmed`.

Cost: not measured.
