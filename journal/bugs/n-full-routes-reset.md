# Full middles or a full exit reset a stream after 55 s

**Found by** reading the code, as the rest of [a moved session's lost slot](n-standby-loses-slot.md). A session that exceeds a standby's 16 KiB without a slot loses its circuit, and has to resume.

**How it showed.** In the pool's simulation, a stream whose only middle refused its resume was reset, although the exit keeps it for 15 minutes. We did not run it on separate processes.

**Cause.** [An earlier fix](n-full-guard-after-crash.md) counted the 55 s from the latest refusal, but only from a guard's.

**Fix.** A middle's or the exit's refusal counts too, unless the exit has lost its role, quota or key, or is shutting down. The time is kept for each far end, so one full exit delays no reset of another's streams.

**Tests.** `stream_waits_for_fifteen_minutes_while_every_route_is_full` fails without the fix. `exit_without_its_role_or_quota_does_not_prolong_the_resume_timeout` is the control.

**Cost.** While every usable middle refuses, or forges the exit's refusal, a stream whose exit has failed gets its reset up to 15 minutes late. So does one that a full exit has released.
