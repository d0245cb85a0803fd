# A start deleted an operator's hidden backups

**Found by** an independent model's test, as a suspicion: `.identity.key.270109` disappears at the next start.

**Cause.** The library names a temporary file `.NAME.` and six random letters and digits, and the cleanup removed every such name but `backup`.

**Fix.** No copy of a key is removed. Another file is removed only if its suffix has a small letter, and a capital after its first character, which dates and words lack.

**Test.** Four more names in `open_removes_temporary_files_only`.

**Cost.** About a tenth of real leftovers stayed, and a backup such as `.guards.json.preFix` was still removed. [A suffix of our own](n-temporary-files-remain.md) has since replaced this rule.
