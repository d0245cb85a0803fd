# On a full disk, each restart forgot the quota's count

**Found by** an independent model's test: a relay carried 240 MB of 100 over four restarts (3 of 3 runs).

**Cause.** An atomic replacement needs a free block for its temporary file.

**Fix.** A relay keeps `quota.spare`, of one block. If a write fails for lack of space, it overwrites that file, synchronizes it, and exchanges the two names with `RENAME_EXCHANGE`.
Deleting a reserve would give its block to whichever program fills the disk, and a write in place could leave a damaged file, which stops the start.

**Test.** `quota_survives_restarts_on_a_disk_that_stays_full` fails without the fix. The reproduction passes in 3 of 3 runs (96 MB in the first).

**Limit.** By reading, it does not help on a copy-on-write file system, on one without `RENAME_EXCHANGE` (NFS), or on a disk that was full before both files existed. Only tmpfs was tested.
Failed writes appear in the log, but not in `status`.
`quota_survives_restarts_on_a_disk_that_was_full_before_the_upgrade` is expected to fail.
