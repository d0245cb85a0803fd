# K21: SIGTERM during or just after an upgrade was lost, or skipped the drain

**Found by** an independent model's test of the operator's tools: of 12 signals, 5 were lost and 7 reset all streams at once.

| Moment | Cause | Fix |
|---|---|---|
| Before `execve` | The handler had written to a pipe that no task read any more | The handler sets a flag, which is read once all other threads are [paused](k16-upgrade-aborts-exit.md). It cancels the upgrade |
| Until the new handlers exist | The default action | The signals are blocked across `execve`, and stay pending |
| During the new program's start | A start exits at once, since it has nothing to lose | With inherited streams, SIGTERM waits for the start, and then drains |
| Until the first tick | The drain read statistics without the restored streams | The restoration publishes them |

Reading the flag without the pause would leave a gap, in which another thread has taken the signal and not yet recorded it. For the same reason the handlers now block each other.
A reload that follows the check is raised again for the new program. An upgrade from 0.4.0 keeps the first two gaps, which are in its code.

**Tests.** `signals_during_an_upgrade_reach_the_new_program` and `termination_just_before_execve_cancels_the_upgrade`, in `upgrades::faults`.

Cost: with inherited streams, SIGTERM waits for the new program's start. That time was not measured.
