# An exit believed a filtering name server's 0.0.0.0

**Found by** an independent model's test of the clients and connectors. It is [F31](f31-name-server-denials.md) with the other common way to filter.

**How it showed.** After one slow lookup, 80 of 80 requests for names that only the second server filters got "no exit policy allows the destination", and the cache kept it so.

**Cause.** Only an answer without records had to wait for the earlier servers.

**Fix.** An unspecified address is no record, so such an answer is a denial.

**Test.** `a_later_servers_unspecified_address_is_a_denial` fails without the fix. The script now has 0 failures in 40.

**Cost and limit.** Such a name gives "host not found" instead of a policy error. A later server that answers with a block page's address still wins a race, since that looks like any answer.
