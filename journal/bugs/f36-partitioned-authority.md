# F36: a partitioned authority unlisted every remote relay

Found by an independent model's test of the directory.

**How it showed.** With one relay on its own host, a partitioned authority listed 1 of 10 relays. Two authorities, each cut off with a relay in another subnet, listed 1 of 23.

**Cause.** A failure counted if any other relay had passed since.

**Fix.** Relays in the authority's subnet are no evidence about the others. A silent relay's failure counts only if at least half of the relays pass, both in total and
among those tested since its last test; a large network takes 30 minutes to test, so the total alone lags. A closed port or any other answer shows that the host
is reachable, so killed relays are unlisted as fast as before, however many they are.

Asking whether a majority of the authorities answers would not do: that majority may share the site.

The second reproduction script still failed after this, with all 23 listed: 21 relays reported that they were not ready. A round that waited 10 s for a silent
authority outlasted the 6 s for which a testing network's last round counts, and the relay took that for a suspend. A running round now keeps a node current.

**Tests.** Three tests of `partitions` fail with the old rule, and `relay_stays_listed_while_its_download_waits_for_a_silent_authority` without the second fix. The first
version of that test passed without it, because the relay's own cache answered.

**After.** 10 of 10, also in the control; 23 of 23, with no relay unready.

**Cost.** If most relays fall silent while some answer, they stay listed for an hour. The authority cannot tell that from a partition, so a partition of over an hour
with a relay of another subnet on its side still unlists, and so does a firewall that answers for all hosts with a reset. Waiting forever would let relays that arrive in
numbers and vanish stop all unlisting.
`partition_of_over_an_hour_with_a_relay_of_another_subnet_unlists_nobody` is the expected failure for this.
