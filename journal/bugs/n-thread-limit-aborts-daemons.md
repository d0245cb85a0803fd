# A daemon aborted if it could not start a thread

**Found by** an independent model's test of the core. With their cgroups at `pids.max`, 18 of 18 relays and clients died at their next directory update.

**Cause.** The threads of tokio's blocking pool end after 10 idle seconds, and `spawn_blocking` panics if the pool is empty and `clone` fails.
That is the panic of [K16](k16-upgrade-aborts-exit.md), whose fix removed only the upgrade as a trigger.

**Fix.** A daemon starts one such thread with its runtime, and none expires. Without room for another, work waits for that one.
Plain threads with a fallback would also cover programs that use the library on their own runtime, but tokio's paused clock would then advance during that work, which the directory's tests rely on not to happen.

**Cost.** The pool keeps as many idle threads as it has ever needed at once.

**Test.** `daemon::tests::blocking_work_runs_after_an_idle_time_although_no_thread_can_start`.
