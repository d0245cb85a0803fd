# An upgrade killed a far end that had a file size limit

**Found by** an independent model's test of the operator's tools, in 3 of 3 runs with `RLIMIT_FSIZE` at 1 MB and eight slow uploads.

**Cause.** The limit applies to the memory file that holds the streams, and SIGXFSZ ends the process by default. A log or history file that reached the limit would have done the same.

**Fix.** Every daemon handles that signal, so the write fails with `EFBIG`, and the upgrade is refused with that cause. A handler, unlike an ignored signal, does not pass to a pluggable transport.

**Test.** `upgrade_is_refused_if_the_streams_exceed_the_file_size_limit`, which fails without the fix.

Cost: none.
