# `reload` reported success for an invalid file, and reloaded another daemon

**Found by** an independent model's test of the operator's tools. With `relay.toml` saved as Latin-1, `finchway reload` reloaded the host's client and exited with 0.

**Cause.** Without an argument, `reload`, `status` and `top` take the first packaged file whose daemon runs, and an invalid file counted as not running.

**Fix.** An invalid file before that one is an error with its cause. A file that is missing, or that the user may not read, is still skipped.

**Test.** `reload_without_arguments_skips_no_invalid_file` fails without the fix.

**Cost.** With a broken file that is not in use, these commands need their argument.
