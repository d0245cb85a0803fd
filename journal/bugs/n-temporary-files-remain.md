# Some temporary files of a killed daemon remain (open)

**Found by** an independent model's test: after 100 kills at a state file's rename, 9 and 6 temporary files survived the next start. Before [the fix that spares backups](n-start-deletes-backups.md), none did.

**Cause.** The library's suffix is six random letters and digits. About a tenth of them, such as `4oz12u`, look like an operator's backup, and copies of a key are never removed.

**Considered, but not built.** No rule on that name separates the two, and the library offers no other name.
A temporary file with a prefix of our own would, but would replace every write of keys and state, and give up `O_TMPFILE`: each write, not only its last two system calls, could then leave a file.
A stray file costs less than a deleted backup, so the earlier fix stays.

**Test.** `open_removes_a_temporary_file_whose_suffix_has_no_capital`, expected to fail.
