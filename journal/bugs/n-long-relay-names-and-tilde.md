# Long relay names were rejected, and `service-key` wrote under a literal `~`

**Found by** an independent model's test of the operator's tools. A nickname of 18 Cyrillic letters or a prefix of 40 digits could not name a relay. With `data_directory = "~/state"`, `service-key` printed a key that no client would use.

**Cause.** The nickname's limit of 32 characters was applied to bytes, and to prefixes. Only daemons checked the path.

**Fix.** The limit counts characters, any shorter run of digits is a prefix, and every command that reads `data_directory` checks it.

**Test.** `relay_can_be_named_by_any_nickname_or_prefix` and `no_key_is_created_under_a_literal_tilde` fail without the fix.

**Cost.** A full identity that lacks a digit is now looked up as a prefix.
