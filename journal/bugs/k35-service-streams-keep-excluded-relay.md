# Streams to a service kept crossing an excluded relay

**Found by** an independent model's test of hidden services. 20 s after a reload had excluded a relay, the open stream and 5 of 5 new ones still crossed it. `denied_relays` had no effect either, and a host kept its excluded guard.

**Cause.** Only new builds consulted the settings and the view. The pool's `allows_route` had no counterpart.

**Fix.** `route_rules.rs` has one predicate for sessions, spares and joined circuits. It covers exclusions, denials, unlisted relays, `middles` and guards that the pool has left. A session releases a withdrawn circuit, which then carries its present streams until the lane has another. A service closes such a circuit, and its client resumes. For a relay that is merely unlisted, it waits until another route works.

**Rejected.** The tester proposed the lanes' `is_obsolete` flag. But an obsolete circuit still takes new streams until its replacement is joined, and for good if there is none.

**A mistake.** The first version called `get_view` for each circuit in each of a session's updates, and that sums the weights of all relays. It now only tests for an empty view.

**Test.** `streams_to_a_service_leave_a_relay_that_is_excluded_or_denied` and `service_closes_the_circuits_through_a_guard_that_it_has_left` failed before. The case now gives 0 of 1 and 0 of 5.

**Cost.** A visitor can see that its circuit closes when a certain relay leaves the lists. Such a relay has nearly always stopped, which shows the same.
