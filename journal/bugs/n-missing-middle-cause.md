# "No circuit" blamed family and subnet in a network without a middle

**Found by** an independent model's test, as a suspicion, and repeated with a guard and an exit (1 run).

**Cause.** `NoPath` covers both cases, and its text named one.

**Fix.** The text names both. A separate error would have to be added to the two rules for outages that test for `NoPath`.

**Test.** `missing_middle_is_named_as_a_cause_of_having_no_circuit` fails without that part of the text.
