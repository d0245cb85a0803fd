# The upgrade from 0.1.0 replaced a guard that was briefly unlisted

**Found by** an independent model's test of the operator's tools: the client started seconds before its guard, and had two other primary guards for months (3 of 3 runs).

**Cause.** Version 1 of `guards.json` marks no primary guard, so the first two *listed* members were promoted.

**Fix.** The migration marks the first member, which then has the usual three days.

**Test.** `guard_of_a_version_1_file_stays_primary_although_the_first_list_lacks_it` fails without the fix. The reproduction keeps its guard (one run).

**Cost.** If that relay has left for good, the client has one working primary guard for three days.
