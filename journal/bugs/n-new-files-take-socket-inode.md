# New files took the last inode, so an upgraded relay could not start

**Found by** an independent model's test of the quota's spare file: "cannot create status socket" in 3 of 3 restarts, and at the first start on a directory of 0.2.0.

**Cause.** A replacement only borrows the socket's inode, but a file that does not exist yet keeps it. Such files were written before the socket was bound, and again after it was removed.

**Fix.** The inode is reserved before any write. At the exit, new files get their last attempt while the socket still exists.

**Test.** `files_that_are_new_after_an_upgrade_do_not_take_the_last_inode` failed before.

**Cost.** On such a disk, a state file that never existed stays unsaved, with a warning.

The same test found that a quota that is first set on a full disk was never saved, because the spare file can only be exchanged with an existing one.
Creating an empty `quota.json` at every start broke an existing test. [A file name](n-full-disk-resets-quota.md#without-a-usable-spare-block) now holds that count.
