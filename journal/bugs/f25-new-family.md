# F25: new streams used hops that had since declared one family

**Found by** an independent model's test of the directory: 5 of 5 new streams used a guard and an exit that the client's lists put in one family. After: 0 of 5.

**Cause.** A new view was checked against each hop's role, but not against the rules for pairs. A build that was under way was not checked at all, also not against a reload.

**Fix.** `allows_route` compares the present records for family and subnet, on each new view and when a build completes. Such a circuit takes no new stream. Its open streams
move to another route, and stay if there is none.

**Test.** `streams_avoid_hops_that_have_since_declared_one_family`, for each pair of positions, with a finished and a running build. It failed with 29 of 30 seeds before.

**Cost.** One move per affected circuit.
