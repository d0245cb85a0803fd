# A syntax error printed `family_secret`, and seven errors did not name their cause

**Found by** an independent model's test of the operator's tools: 9 failures in each of 3 runs. Afterwards none in 3 runs.

| Input | Cause and fix |
|---|---|
| `family_secret: "...=="`, or the same without a colon | All before the first `=` counted as the key. Now only the first word does, if it has the form of a key |
| An unquoted secret of digits | serde quotes a value of the wrong type. The secret has its own message, and the check of keys reads no values |
| UTF-16, NUL bytes, a byte order mark in mid-file | The error names the character. The file is still rejected; no encoding is detected |
| A zero-width space in an identity | `hex` checks the length first. The characters now come first |
| `~` in `network_file` | Only `data_directory` was checked. An absent `network_file` or `history_file` now is too |
| A space or a name in an authority's address | It was parsed as `SocketAddr`, and now is like every other address |

**Tests.** `malformed_family_secret_is_never_printed` and `errors_name_invisible_characters_and_unexpanded_paths` fail without the fix.
