# An hour after an exit had left the list, a short outage reset its streams

**Found by** an independent model's test of the core. At 99% of `monthly_quota` an exit withdraws, and sessions can take days to use the rest. After an hour, an outage of 5 s reset 8 of 8 streams.

**Cause.** Middles forgot an unlisted relay's address after an hour, and refused to extend to it.

**Fix.** They keep the address for 7 more days, for at most 10,000 relays. The relay's own rights, such as requesting circuits as a relay, still end after the hour.
We rejected renewing the hour while circuits exist: a client could keep a relay's rights alive forever, and a path's third middle, which has no circuit, would still forget.

**Test.** `a_delisted_relay_is_known_for_the_grace_period` now covers the week too, and failed before. The script loses 0 of 4 streams.

**Cost.** For a week, a client can make a relay attempt a handshake at a former relay's address.

## A week was too short

An exit can stay at 99% of its quota for the rest of a month. After the week, a stream that lost both circuits was reset. Reading the code showed four limits.

| Limit | Fix | Test |
|---|---|---|
| Middles forgot the address | They keep it for 35 days | `an_exit_that_drains_for_the_rest_of_a_month_stays_reachable` was the expected failure |
| The exit dropped its last listed key after 7 to 14 days | It accepts six previous keys. They derive from its identity key, so dropping one protected nothing | `onion_key_rotates_weekly_with_overlap_and_needs_no_state` had asserted the old limit, and now asserts the new one |
| For an unlisted exit, a client used the key from the time when its stream opened. A session of two weeks thus could not resume even in the first hour | Each new list updates that record | `resume_at_an_unlisted_exit_uses_its_last_listed_key` fails without it |
| A detour extended only to a listed exit | It uses the kept address too | `a_detour_extends_to_an_exit_whose_grace_period_has_ended` fails without it |

We did not repeat this on real processes, where it takes weeks. An exit that stays unlisted for over 35 days is still forgotten.
