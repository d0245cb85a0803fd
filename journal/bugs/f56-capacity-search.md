# F56: the search for a relay with capacity sometimes took over a second

**Found by** CI, which refused a submission for `request_finds_the_only_relay_with_capacity_within_a_second`.
It failed in 4 of 600 runs, and no failure could be replayed.

**Replay.** Three things varied between runs: the client's draws, the directory's weighted draw, and the order of
hash maps (streams, groups, guard links). All draws now come from `random::create_rng`, which is the thread's generator
in the daemon, and is seeded from `FINCHWAY_POOL_SEED` or a printed random seed in the tests. The maps whose order
affects effects are sorted. Seeds 13, 100, 334, 479, 666, 679, 733 and 867 of the first 1,000 then failed, each time.

**Cause.** A bug of the pool, not of the test. Two refusals in a row at one position start a capacity query of all other
relays. Any admission at that position ended the series, also that of a spare on another path. In the traces of seeds 13 and 100,
two spares drew the one free exit by chance, in turn between the request's refusals. The query started after four refusals instead of two,
and the request's circuit was still being built at 1 s. On a client that keeps building circuits for another path, the query never
started, and the request tried the exits one by one.

**Fix.** Only an admission of the path that was refused ends the series.

**Not done.** When the query finds a relay, a build to a relay that has just refused is still under way, and costs 150 ms in
the simulation. Cancelling it is not needed for the bound.

**Test.** `admissions_of_another_path_do_not_delay_the_search_for_capacity` failed with 100 of 100 seeds before the fix, and
with none of 1,000 after it. The original test is unchanged, and still takes a random seed. It passed with 20,000 of 20,000 seeds.

**The other tests.** 96 tests of the pool and the policy passed with 3,000 seeds each, seven slower ones with 1,000, and the four slowest with 500. None failed.

**Cost.** A client with several paths sends a capacity query slightly more often, still at most every 2 s.
