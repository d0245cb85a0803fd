# A relay that restarted forgot the relays that had just left the list

A suspicion from two independent models' reading. It was not reproduced on real processes.

**Cause.** A middle extends to a delisted relay for an hour, so that streams can resume at an exit that drains or has missed its tests. That list was only in memory.

**Fix.** `delisted-relays.json` has their identities, addresses and expiry. A clock that is set back extends none beyond an hour from the start.

**Test.** `a_delisted_relay_is_known_for_the_grace_period` now also loads the file. The old code has no such function, so the test could not be run against it.

**Cost and rest.** One write per view that changes the set. A middle that starts with an empty data directory knows only the listed relays.
