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

**A partition of over an hour** still unlisted everybody, if the authority had a relay of another subnet on its side. The hour exists because waiting forever would let relays that arrive in
numbers and vanish stop all unlisting. We had dismissed the other authorities as evidence, but they are a good *additional* condition: the hour now runs only while the authority holds fresh lists of a majority.
`authority_that_is_cut_off_from_its_peers_unlists_nobody_within_a_day` fails without that. We first tried to skip the hour on real processes with `libfaketime`, but old and new daemons alike then stopped answering.
A real partition of 62 minutes left both cut authorities with 1 of 23 relays before the fix, and with 23 after it (one run each).

**Cost.** If most relays fall silent while some answer, they stay listed for an hour, and for as long as most authorities are down too.

**What remains.** Most authorities may be cut off *together* for over an hour, with a relay of another subnet or behind a firewall that answers with resets. Each then receives exactly what it would if the other relays had left for good, so
no rule can keep them in one case and unlist them in the other. They are listed again when they next publish.
`partition_of_over_an_hour_with_a_relay_of_another_subnet_unlists_nobody` is the expected failure for this.

**A second review** found no way around that. `silent_majority_is_unlisted_after_an_hour` gives the table the same kind of input as the expected failure, and requires the opposite.

| Other evidence | Why it fails |
|---|---|
| The authorities or relays beyond the partition | No message of theirs arrives, by definition |
| A minority of the authorities is silent too | It may have left for good, and would then stop all unlisting. A sole authority has no peer |
| The relays that still answer | They see the same silence in both cases |
| A host outside the network | It can be on either side, and the daemon contacts no host that its operator has not named |
| A longer wait | It only moves the limit, and keeps dead relays listed for as long |

Until the partition ends, only nodes inside it can download the shorter lists, and for them the lists are correct.

We also tried it without the hour's limit. The expected failure then passed, and three tests failed because relays that had left for good stayed listed, `silent_majority_is_unlisted_after_an_hour` among them.
