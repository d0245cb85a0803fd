# K16: an upgrade aborted an exit with several workers

**Found by** an independent model's test of the core. An exit with two workers ended by SIGABRT within 57 to 308 upgrades in quick succession.

**Cause.** The handover paused the workers, but not the control threads. While one thread is in `execve`, Linux fails another's `clone` with `EAGAIN`.
If the directory needed the first thread of tokio's blocking pool just then, tokio panicked.

| Option | Verdict |
|---|---|
| Keep one blocking thread alive | Rejected on paper. It covers one caller, and leaves [K20](k20-upgrade-on-stalled-disk.md) and [K21](k21-sigterm-during-upgrade.md) to other mechanisms |
| `unshare(CLONE_FS)` before `execve`, since the kernel's flag is on the shared `fs_struct` | Rejected on paper. Containers' default system call filters forbid `unshare` |
| A panic hook that waits for `execve` | Rejected on paper. The process would still abort if `execve` fails |
| **Pause every other thread in a signal handler** | Chosen. It covers threads that are added later. A thread that waits for a disk cannot enter the handler, so the upgrade is refused after 0.75 s |

A paused thread may hold the allocator's lock, so the arguments are prepared first, and `/proc/self/task` is read into a buffer on the stack.

**Test.** `upgrades::faults::all_other_threads_are_paused_at_execve`. Our first version looked for other threads' `epoll_wait` in a trace during a delayed `execve`.
It passed on the old build too, so we replaced it.

Cost: an upgrade is refused if a thread cannot pause within 0.75 s. The time of the pause was not measured.
