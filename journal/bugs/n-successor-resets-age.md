# A relay that was absent during a successor lost its age

Found by an independent model's test of the operator's tools.

**How it showed.** It returned after 20 s with 0 h instead of 240 (5 of 5 runs).

**Cause.** No list holds an absent relay, and a new authority asked only its peers.

**Fix.** It cannot ask its predecessors, since a successor lacks their addresses. So each running predecessor sends those histories (`PutHistories`).
The new authority adopts what half of the predecessors report, until an hour after its first list.

**Test.** `successors::new_authority_gets_the_age_of_an_absent_relay_from_its_predecessor`. The script gives 240 h.
