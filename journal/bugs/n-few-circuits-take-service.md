# Ten circuits took all streams of a public service

**Found by** a review of the threat model (J36).

**Cause.** A circuit could open as many streams as stayed free, so each took half of the rest.

| Option | Verdict |
|---|---|
| Reset a stream of the largest holder for each newcomer | Rejected on paper. Strangers could then reset a proxy's streams, which is worse than a refusal |
| A circuit gets an eighth of what is free | Rejected on paper. A lone visitor would get 111 streams instead of 500 |
| **The last 3/8 are for circuits with under eight streams, and the last eighth for first streams** | Chosen. It takes 35 circuits to leave others one stream each, and 160 to take all, where a service admits 128 or more |

**Tests.** `service_admits_others_beside_a_dozen_circuits_that_open_all_they_can` and `streams_of_a_public_service_last_for_as_many_circuits_as_it_admits`.

Cost: circuits with more than eight streams share 625 of the 1,000.

## The flood of joins

A public service's visitors have no identity, and the gateway sees only third hops, which a visitor chooses freely. One visitor with *n* circuits is therefore the same to both as *n* visitors, and gets their share under any rule.
Only a cost for each join, such as a proof of work, would bound that. It would be a new feature.
