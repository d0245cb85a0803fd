# On a full disk, each restart forgot the quota's count

**Found by** an independent model's test: a relay carried 240 MB of 100 over four restarts (3 of 3 runs).

**Cause.** An atomic replacement needs a free block for its temporary file.

**Fix.** A relay keeps `quota.spare`, of one block. If a write fails for lack of space, it overwrites that file, synchronizes it, and exchanges the two names with `RENAME_EXCHANGE`.
Deleting a reserve would give its block to whichever program fills the disk, and a write in place could leave a damaged file, which stops the start.

**Test.** `quota_survives_restarts_on_a_disk_that_stays_full` fails without the fix. The reproduction passes in 3 of 3 runs (96 MB in the first).

## Without a usable spare block

The spare file did not help on a disk that was full before both files existed, or, by reading, on NFS and copy-on-write file systems.

**Fix.** The period and its count then go into a file name, `quota.unsaved.*`, which needs no data block. It is a hard link to `lock`, so most file systems need no inode either, and later saves rename it.
A start merges it with `quota.json`, whose format is unchanged, and the next complete write removes it. If even that name does not fit, the relay logs why and drains, as at 99% of its quota, until a write succeeds.
Draining at the first failed write would be simpler, but would let any full disk take a relay out of service.

**Tests.** `quota_survives_restarts_on_a_disk_that_was_full_before_the_upgrade`, `quota_that_is_first_set_on_a_full_disk_survives_restarts` and
`relay_drains_while_its_disk_has_no_room_for_the_count_of_its_quota` run real daemons, and fail on the old one. Only tmpfs was tested.

**Cost.** The name omits the counts of periods that a wrong clock has left since the disk filled. What a draining relay still carries is not saved. `status` gives `quota` as the reason, and only the log names the disk.
