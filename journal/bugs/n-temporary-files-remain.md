# Some temporary files of a killed daemon remained

**Found by** an independent model's test: after 100 kills at a state file's rename, 9 and 6 temporary files survived the next start. Before [the fix that spares backups](n-start-deletes-backups.md), none did.

**Cause.** The library's suffix is six random letters and digits. About a tenth of them, such as `4oz12u`, look like an operator's backup, and copies of a key were never removed.

**Fix.** No rule on that name separates the two, so the data directory now creates its own temporary files, with the suffix `.finchway-tmp`. A start removes those files and no other, so a backup such as `.guards.json.preFix` stays too.

**Tests.** `start_removes_the_copy_of_a_key_that_a_killed_process_has_left` kills `keygen` at its rename, and fails on the old command. It replaces the expected failure, whose file name is no longer produced.
`open_removes_temporary_files_only` has the new names.

**A regression.** Our first version used `tempfile`, which makes a path absolute. Another model's test showed that nothing could then be saved in a relative data directory below a directory that the user cannot search (3 of 3).
The script passes now, and `relative_data_directory_needs_no_path_from_the_root` covers it.

**Cost.** Without `O_TMPFILE`, a kill during any part of a write leaves a file until the next start. Leftovers of an earlier release stay.
