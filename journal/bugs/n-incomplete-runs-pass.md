# Incomplete test runs read as passed

**Found by** an independent model's test of the operator's tools, in 3 of 3 runs each.

| Symptom | Cause | Fix |
|---|---|---|
| After the disk was full for 10 s, a run with false teardowns passed | A node stops recording at a failed write, and only logged that, on the same disk | Once it can write again, it appends a line that is no record. The checker rejects the file |
| `summarize` exited with 0 for an interrupted sweep | The results do not say how many runs were planned | `results.unfinished` exists until the last run has ended |
| An interrupted run left an earlier run's passing report | Only `nodes` was removed | The report and the summary are removed at the start |

Retrying the lost records would need unbounded memory.

**Tests.** `failed_write_is_marked_in_the_file` and `unfinished_run_or_sweep_does_not_read_as_passed` failed before. Both scripts now pass, in one run each.

**Limit.** A node that is killed while the disk is still full leaves no mark.
