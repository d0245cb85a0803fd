# Small faults of reloads, units and an alert

**Found by** an independent model's test; all but the first as leads.

| Fault | Cause and fix | Test |
|---|---|---|
| A reordered network file "has other authorities" | Vectors were compared; now sets are | `reload_accepts_reordered_authorities` |
| `./data/` counts as a changed `data_directory` | Texts were compared; now path components are | `reload_accepts_another_spelling_of_data_directory` |
| SIGHUP is ignored during a drain, although `reload` works | The signal loop had ended; now a task reads the signal | `exit_drains_until_its_last_stream_ends` |
| `FinchwayDirectoryStale` fires at a relay that has used its quota | It downloads a sixteenth as often; the alert now excludes it | `alerts.test.yml` |

**Not changed.** `"2 Tb"` is 2 TB and `"1M"` one minute. Sizes and durations ignore case on purpose, and the manual now says so.

## Three more errors for reordered authorities

A later test found them in 3 of 3 runs; afterwards none in 3. Each test fails without its fix.

| Fault | Cause and fix | Test |
|---|---|---|
| A reordered signed file "has serial 0" after its successor | It counts as edited, and its stated serial was ignored | `reload_accepts_a_reordered_signed_file_after_its_successor` |
| A reordered draft "would split the network" | Vectors were compared; now sets are | `reordered_draft_can_be_signed_again_but_no_other` |
| Reordered inline `authorities` require a restart | The same | `reload_accepts_reordered_inline_authorities` |
