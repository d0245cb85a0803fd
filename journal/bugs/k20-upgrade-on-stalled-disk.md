# K20 and K26: an upgrade beside a stalled disk, and its charge to the quota

**Found by** an independent model's test of the operator's tools. With a stalled `fsync`, an upgrade stopped all streams until the disk answered. Separately, each upgrade of a busy exit used 0.1% of its monthly quota.

**Cause.** The old program started its final writes, waited 2 s for them, and went on whatever the result. `execve` waits for every thread, and by then the workers were gone.
During the later wait for connecting streams, the quota saved a new reservation, which the new program took for the trace of a crash.

**Fix.** We first meant to flush, and to refuse the upgrade on a timeout. But then the upgrade's own writes would cause the refusal, a full disk would lose their content, and the quota would miss the last 0.25 s.
So an upgrade now writes nothing. It defers new writes, and waits up to 5 s for those in progress while streams are served. The deferred ones pass to the new program, which reads them from memory and saves them in the background.
The quota's exact count is queued after the workers have paused, and its lock is held until `execve`.

The new program had waited up to 0.5 s for its own writes before it accepted links, and had called `mkdir`, which blocks on a frozen file system. It does neither now.
A thread that is stuck elsewhere, such as in a write to a log file, [cannot be paused](k16-upgrade-aborts-exit.md), which cancels the upgrade.

**A regression.** An independent test of this fix upgraded an exit whose full disk had taken neither a successor nor that successor's lists. The lists were inherited, but `network.json` was read by its path, so the new program knew no relay and all streams were reset.
The authorities' files and the line's rates are now read through the data directory too. See `successors::successor_that_the_disk_has_not_taken_passes_to_the_next_program`.

**Tests.** `upgrade_is_refused_while_a_write_stalls` and `upgrade_is_not_charged_as_a_crash` in `upgrades::faults`, and the storage crate's `paused_write_passes_to_the_next_program_even_if_the_disk_rejects_it`.

Cost: not measured.
