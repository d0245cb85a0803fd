# No inode was reserved if the inodes ran out while the daemon ran

**Found by** an independent model's test of [the reserve](n-restart-without-inodes.md): "cannot create status socket" in 2 of 2 restarts.

**Cause.** The daemon created `status.reserve` while its listener still held the inode of the unlinked socket.

**Fix.** It creates the file last. The final writes of its state come first, because on such a disk they borrow the same inode, and a lost quota count would be worse.

**Test.** `daemon_restarts_after_the_inodes_ran_out_while_it_was_running`.

**Limit.** Another program can take the inode during those writes.
