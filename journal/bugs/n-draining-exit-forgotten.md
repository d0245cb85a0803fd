# An hour after an exit had left the list, a short outage reset its streams

**Found by** an independent model's test of the core. At 99% of `monthly_quota` an exit withdraws, and sessions can take days to use the rest. After an hour, an outage of 5 s reset 8 of 8 streams.

**Cause.** Middles forgot an unlisted relay's address after an hour, and refused to extend to it.

**Fix.** They keep the address for 7 more days, for at most 10,000 relays. The relay's own rights, such as requesting circuits as a relay, still end after the hour.
We rejected renewing the hour while circuits exist: a client could keep a relay's rights alive forever, and a path's third middle, which has no circuit, would still forget.

**Test.** `a_delisted_relay_is_known_for_the_grace_period` now covers the week too, and failed before. The script loses 0 of 4 streams.

**Cost.** For a week, a client can make a relay attempt a handshake at a former relay's address.

**Open.** After that week, a stream that loses both circuits is reset. The handshake key that its client knows expires then too, or within another week, so a longer retention would need longer-lived keys.
`an_exit_that_drains_for_the_rest_of_a_month_stays_reachable` is expected to fail.
