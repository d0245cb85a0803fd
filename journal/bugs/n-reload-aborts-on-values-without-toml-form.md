# A reload aborted a daemon whose settings had no TOML form

**Found by** an independent model's test of the operator's tools, in 7 of 7 runs.

**Cause.** A reload, an upgrade and `check-config` turn the settings back into TOML, and expected that to succeed because they "came from TOML". Two kinds do not:
a relative path is joined to the file's directory, whose name may be Latin-1, and the parser accepts integers up to 2^64, which TOML's table does not.

**Fix.** All four paths are converted lossily, and `max_circuits` saturates. Rejecting such files was the smaller change, but 0.4.0 runs with them. `worker_threads`, the only other large integer, has a limit of its own.

**Test.** `values_that_toml_cannot_hold_have_effective_settings`. It was seen to fail without the conversion of `max_circuits`.

Cost: a reload misses a change between two paths that differ only in invalid bytes, except for `data_directory`.
