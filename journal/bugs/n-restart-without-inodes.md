# A daemon could not restart on a disk without free inodes

**Found by** an independent model's test: "cannot create status socket" in 3 of 3 runs.

**Cause.** A daemon removes its socket when it stops, and needs a new inode at its start.

**Fix.** It leaves an empty `status.reserve`, which the next start exchanges for the socket.
Running without a socket would make `status` say that no daemon runs, and a socket that stays would break some copies of the directory.

**Test.** `daemon_restarts_on_a_disk_without_free_inodes`.

**Limit.** Another writer can take the inode between the two calls. A first start needs inodes anyway.
