# With three name servers, a later one's denial won after 4 s

Found by an independent model's test of the preceding fixes. [F31's fix](f31-name-server-denials.md) had missed it.

**How it showed.** The first server answered in 4.5 s, within its `timeout`, and the other two filtered the name. The exit said "host not found".

**Cause.** A race ended an attempt after 4 s if two more addresses followed, even if those had already failed. The same held for a slow server with three addresses.

**Fix.** An attempt ends only when another needs its slot. Name servers each have a slot, since a silent second server would otherwise still displace the first.

**Tests.** `first_of_three_servers_keeps_its_whole_timeout` and `a_slow_attempt_continues_if_no_address_waits_for_it` fail without the fix.

**After.** The reproduction script and its control pass.

**Cost.** A lookup holds one socket per silent name server, up to eight, instead of two.
