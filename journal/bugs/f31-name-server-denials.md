# F31: an exit believed the wrong name server's NXDOMAIN

Found by an independent model's test of the clients and connectors, with a suspicion about an answer that takes 6 s.

**How it showed.** After one lookup of 400 ms, an exit gave "host not found" for 20 of 20 names that only its second server filters. It also believed a server that denies every name,
and failed an answer after 6 s.

**Cause.** The servers raced, the winner went first for 30 s, and any answer was final. `timeout` times `attempts` was capped at 5 s.

**Fix.**
- Records still win at once. A denial counts when every earlier server in `resolv.conf` has failed, or after `timeout`, when the C library would move on too.
- After an NXDOMAIN the exit asks that server for the root, at most once in 5 s. If it denies that too, it counts as failed: the next server or exit is tried, and the operator is told.
  A server with a fixed list of names may deny the root and work, so it must also deny the last name that it has resolved.
- A server gets all its attempts, up to 15 s. A lookup that takes 1 s starts the health check, so that an outage is noticed no later for it.

**Search domains (K6).** The changelog's "the names that the C library does" contradicted "no search domain". We kept the behaviour, since search domains would let clients probe the operator's
internal names, and the manual now gives the exception and its reason.

**Tests.** `a_later_server_denies_a_name_only_if_the_earlier_one_fails`, `a_server_that_denies_every_name_is_an_outage` and `an_answer_after_six_seconds_is_accepted` fail on the old code.

**After.** 0 of 20 names fail, as in the control.

**Cost and rest.** While the first server is silent, a missing name takes 5 s, as with the C library. The first lookups at a silent resolver take 10 s instead of 5. A later server's *records*
can still win a race.
