# A misplaced `bridges` key made the client connect directly

**Found by** an independent model's test of the connectors. A `bridges` line that was appended below a `[transport_programs]` header was accepted. The client made 3 direct connections, and `check-config` printed the bridge's `cert`.

**Cause.** TOML puts every key after a header into that table, and `transport_programs` is the only table of a client that accepts any name with an array of strings. `excluded_relays` vanished there too.

**Fix.** A transport cannot have the name of a key, and its program must be an absolute path or one word without a colon, which also catches `bridge = [...]` and a line under `obfs4`. An obfs4 line that repeats an argument is rejected: the rest of a half commented line had been appended to the previous bridge.

**Rejected.** Refusing every file that has `transport_programs` but no bridge is simpler, but the manual shows that key's default value, so a file that copies it must keep working.
The test then showed a second leak: for `bridges = "..."` in that table, serde's type error quoted the whole line with its secret. The table now has a deserializer that quotes no value.

**Test.** `setting_that_lands_in_the_table_of_transports_is_rejected` failed before. `errors_name_the_cause_and_no_secret` has the half commented line. The case now ends with a rejected file and no connection.

**Cost.** A relative program path with a space or a colon is now rejected; the manual never allowed one.
