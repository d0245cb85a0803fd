# A start waited for a slow disk, and ignored signals meanwhile

**Found by** an independent model's test of the operator's tools. At the first start after the upgrade, with 4 s for each `fsync`, `status` found no daemon and the relay exited 27 s after SIGINT (3 of 3 runs).

**Cause.** Each read of a state file first waited for the writes of *all* files, and that start creates new ones. The signal handlers were installed, but polled only after the start.

**Fix.** A read waits only for its own file, and the rewrite of an old `guards.json` is no longer awaited. Until the start is complete, SIGINT and SIGTERM exit from their handler, since nothing can be lost yet.
The start still gives its writes 0.5 s before it binds the status socket, so that they do not race for [its inode](n-new-files-take-socket-inode.md).

**Tests.** `start_that_creates_files_does_not_wait_for_a_stalled_disk` and `signal_ends_a_start_that_is_blocked_on_the_disk` fail on the old daemon.

**After.** `status` answers, and the exit takes 3.8 s, for which the tracer holds its delayed call (one run).

**Cost.** A start on a slow disk takes up to 0.5 s longer than one that writes nothing. A new key must still reach the disk first.
