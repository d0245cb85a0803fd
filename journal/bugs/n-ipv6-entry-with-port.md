# An IPv6 address with a port meant another address

**Found by** an independent model's test of the operator's tools. `[fd00:77::2]:9001` in `denied_relays` or `bad_exits` was accepted as `fd00:77::2:9001`, so the relay stayed in use.

**Cause.** Two parsers deleted all brackets before they read the address.

**Fix.** They share `parse_network`, which allows only a prefix length after the bracket.

**Test.** `address_may_have_brackets_but_no_port` and a row of `invalid_rule_names_its_cause` fail without the fix.

**Cost.** An authority with such an entry no longer starts until it is corrected.
