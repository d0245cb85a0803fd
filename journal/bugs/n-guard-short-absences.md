# Two short absences, days apart, replaced a guard

Found by an independent model's test of the operator's tools.

**How it showed.** A client saw its guard unlisted for seconds before it stopped, and again when it started 4 days later, and replaced it (5 of 5 runs).

**Cause.** The absence included the time in which the client saw no list.

**Fix.** A gap between two observations counts for at most 6 h. Lists do not say since when a relay is absent, so counting nothing would keep a departed guard
for months on a client that runs briefly. A false replacement now takes 13 successive starts that never see the guard listed.

**Test.** `time_without_lists_does_not_join_short_absences_of_a_guard`. `unlisted_guard_is_replaced_after_three_days` expected the bug, a replacement after three
momentary views. It keeps its restarts and limits, and now has hourly views between them.

**Cost.** A client that runs for minutes a day replaces a departed guard after 12 days.
