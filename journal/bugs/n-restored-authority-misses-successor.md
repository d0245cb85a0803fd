# A restored authority missed the successor that replaced its peers

**Found by** an independent model's test. {A, B, C} became {A, D, E}, B and C stopped, and A restarted from its key and first network file. It had not rejoined after 25 epochs, in 3 of 3 runs.

**Cause.** An authority asked only its configured peers until a majority had answered. The relays that published to it had the successor.

**Fix.** In each epoch without current lists of a majority, an authority asks three of its relays for their successors. The signatures are checked as usual. The case then passed in its one run.

**Test.** `authority_whose_peers_were_all_replaced_adopts_the_successor_from_a_relay`.

**Cost.** Three connections per epoch while there is no majority.
