# F40: `sudo finchway keygen` wrote a key that the daemon could not read

Found by an independent model's test of the operator's tools.

**Cause.** The key had mode 0600 and belonged to root, in a directory of the daemon's user.

**Fix.** Every file that root creates in a data directory goes to the directory's owner, so one start as root also leaves a usable lock and state. Only a descriptor of a new file
is changed, never a path that the daemon's user could replace with a link. Missing parents of a data directory were created with mode 0700 too, which would lock the daemon's user out; they now get the default.

**Tests.** Both tests of `ownership` in the storage crate fail without the fix. The first needs root.

**After.** The daemon starts, in the reproduction script and its control; before, it exited with status 1.

## Sockets and a transport's files

An independent model's test ran a user's client as root, and killed it. The owner's next start failed: it could not connect to root's `control_socket`, so it could not tell that the socket was stale. `transports/` belonged to root too.

Both sockets and the cookie now go to the directory's owner. A socket has no descriptor of its file, so the file is opened without following links, and must be a socket with one name.
A transport's program creates its files itself, so root runs it as the directory's owner. Deleting any socket that denies the connection was rejected, since a running daemon of root may own it.

**Test.** `killed_client_of_root_leaves_only_files_of_the_directorys_owner`.

Cost: the directory's owner can control a client that root runs there, and must be able to execute its transport's program.
