# K23: an upgrade through a changed symbolic link ran the old file

**Found by** an independent model's test of the operator's tools.

**Cause.** The default path came from `/proc/self/exe`, which resolves links.

**Fix.** The daemon keeps the path that it was executed by (`AT_EXECFN`), and passes it on at each upgrade. Our first fix passed on the path of the latest `--binary`, as 0.4.0 did in effect.
A second independent test then showed that one trial of another file made every later package upgrade run that file again. The package now also names its own program. Release 0.4.0 passes no path, so its first argument counts if that leads to the new file, and otherwise the file's resolved path.
Only a leading `..` is resolved, since the working directory may be removed, and any other directory may be a link.

**Test.** `upgrades::faults::upgrade_follows_the_symbolic_link_by_which_the_daemon_was_started`.

Cost: not measured.
