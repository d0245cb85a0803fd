# New files took the last inode, so an upgraded relay could not start

**Found by** an independent model's test of the quota's spare file: "cannot create status socket" in 3 of 3 restarts, and at the first start on a directory of 0.2.0.

**Cause.** A replacement only borrows the socket's inode, but a file that does not exist yet keeps it. Such files were written before the socket was bound, and again after it was removed.

**Fix.** The inode is reserved before any write. At the exit, new files get their last attempt while the socket still exists.

**Test.** `files_that_are_new_after_an_upgrade_do_not_take_the_last_inode` failed before.

**Cost.** On such a disk, a state file that never existed stays unsaved, with a warning.

**Open.** The same tester found that a quota that is first set on a full disk is never saved, because the spare file can only be exchanged with an existing one.
Creating an empty `quota.json` at every start made `quota_that_is_first_set_on_a_full_disk_survives_restarts` pass. We took it out again: one existing test failed, and by reading two more would race with that write.
