# A linked file or a mistyped `data_directory` created a new identity

**Found by** an independent model's test: 7 failures in each of 3 runs. Afterwards none in 3 runs.

**Cause.** A relative path starts at the link's directory, and spaces, `$HOME` and `~user` are taken literally.

**Fix.** Resolving these differently would move existing nodes, so a directory with an identity opens as before. One without is rejected if its spelling is suspicious,
or if the same path from the link's target has an identity. `status` and `reload` then use the latter. `finchway keygen` still creates an identity anywhere.

**Tests.** `mistyped_data_directory_is_rejected_unless_it_has_an_identity` and `linked_config_creates_no_second_identity_and_selects_the_daemon` fail without the fix.

The opposite order was [fixed later](k28-config-link-target.md).
