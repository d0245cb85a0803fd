# F40: `sudo finchway keygen` wrote a key that the daemon could not read

Found by an independent model's test of the operator's tools.

**Cause.** The key had mode 0600 and belonged to root, in a directory of the daemon's user.

**Fix.** Every file that root creates in a data directory goes to the directory's owner, so one start as root also leaves a usable lock and state. Only a descriptor of a new file
is changed, never a path that the daemon's user could replace with a link. Missing parents of a data directory were created with mode 0700 too, which would lock the daemon's user out; they now get the default.

**Tests.** Both tests of `ownership` in the storage crate fail without the fix. The first needs root.

**After.** The daemon starts, in the reproduction script and its control; before, it exited with status 1.
