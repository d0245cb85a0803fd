# Streams were reset although other middles reached their exit (partly open)

**Found by** an independent model's test. Four of eight middles lost their route to the exit for 70 s. 4 and 6 of 60 streams, whose three middles were all among those, were reset after 57 s.

**Cause.** No report about the exit gave a path another middle, so that an exit cannot steer it to a colluding one.

**Fix.** A resume that has found its exit unreachable for 20, 30 and 40 s adds a middle that carries another of the client's circuits to that exit, three in the path's life. Such a middle works, and knows a guard already. Only resumes build through it.

**Test.** `stream_whose_middles_cannot_reach_its_exit_resumes_over_that_of_another_stream` fails without it. In two runs of the script, 0 of 120 streams were reset, and the affected ones waited 23 s.

**Cost.** An exit that stalls a stream for 20 s can see it return over the middle of another of the client's paths, which helps it link the two.

## Open: no other circuit to that exit

We also let the path draw those three middles from the whole network. That reset 0 of 120 streams in two runs, and resumed a lone stream in the pool's model.
But a hostile exit then sees six middles, not three: a chance of 26% instead of 14% for an attacker with 5% of the middle weight. `unreachable_exit_replaces_no_middle` failed, and we removed the draw.

`only_stream_of_an_exit_resumes_although_its_three_middles_cannot_reach_it` is expected to fail.
