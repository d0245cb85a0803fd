# K57: the library kept its data directory locked

**Found by** an independent model's test of the connectors. One end-to-end test also failed with `Locked` in 1 of 6 runs of the suite.

**Symptom.** After `shut_down` and the drop of the client, the next `bootstrap` failed with "in use by another finchway daemon". So did a retry after a `BootstrapTimeout`, which the report did not list.

**Causes.** There were two.

1. The client's tasks shared the `DataDirectory`, and a cancelled task keeps its state until the runtime polls it again.
2. The lock was released by closing its file. A `flock` belongs to the open file, so a child that another thread had forked kept it until its `execve`. The suite starts processes on all threads, and its one test that reopens a directory drops the whole runtime first. So this is the likely cause of the flaky test, which awaiting the tasks, the proposed fix, would have left. That failure was not reproduced in the suite itself.

**Fix.** Only the client's own state holds the lock. Tasks get a weak handle, whose writes are discarded once the lock is gone, so a late task cannot overwrite its successor's files. `shut_down` and the drop save the unsaved files and unlock explicitly.
A method that consumes the client and awaits its tasks was rejected: a plain drop and a failed start would still have kept the lock.

**Tests.** `library::data_directory_is_free_after_a_shutdown_a_drop_and_a_failed_start`, and `drop_unlocks_although_a_forked_child_has_the_descriptor` in `finchway-storage`. Both failed before.

**Cost.** None on the data path. `shut_down` now waits for the last writes, as the drop did.
