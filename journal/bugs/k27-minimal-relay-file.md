# K27: the manual's `relay.toml` was rejected

**Found by** an independent model's test of the operator's tools.

**Cause.** The guide said that `listen` has a default, but only the packaged file had that value.

**Fix.** A relay's `listen` defaults to `0.0.0.0:9001`.

**Test.** `config::equivalent_files_have_the_same_effective_settings` now has a file without the key.

Cost: not measured.
