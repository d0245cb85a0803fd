# Streams were reset although other middles reached their exit

**Found by** an independent model's test. Four of eight middles lost their route to the exit for 70 s. 4 and 6 of 60 streams, whose three middles were all among those, were reset after 57 s.

**Cause.** No report about the exit gave a path another middle, so that an exit cannot steer it to a colluding one.

**Fix.** A resume that has found its exit unreachable for 20, 30 and 40 s adds a middle that carries another of the client's circuits to that exit, three in the path's life. Such a middle works, and knows a guard already. Only resumes build through it.

**Test.** `stream_whose_middles_cannot_reach_its_exit_resumes_over_that_of_another_stream` fails without it. In two runs of the script, 0 of 120 streams were reset, and the affected ones waited 23 s.

**Cost.** An exit that stalls a stream for 20 s can see it return over the middle of another of the client's paths, which helps it link the two.

## No other circuit to that exit

We also let the path draw those three middles from the whole network. That reset 0 of 120 streams in two runs, and resumed a lone stream in the pool's model.
But a hostile exit then sees six middles, not three: a chance of 26% instead of 14% for an attacker with 5% of the middle weight. `unreachable_exit_replaces_no_middle` failed, and we removed the draw.

**Rejected on paper.** Three fixed backup middles for each client would bound that chance, but would identify the client to every exit that stalls it. The middles of its circuits to other exits give the same 26%.

**Fix.** Any new relay next to the guard can learn it, so the new relay goes *behind* a path's own middle: guard, middle, detour, exit. The detour learns the middle and the exit, which the exit knows already.
Cells have room for it, because an endpoint is a fourth hop too. After 25 s, a resume draws up to twelve detours. A middle admits position 2 for the new purpose `Detour`, and extends only to a listed relay; an exit admits position 3 for a resume from a listed relay.
The client must not authenticate itself to this fourth hop, as it does to an endpoint.

**Failed attempt.** We first drew one detour per 2 s, counted anew in each outage. An exit that was later killed had a single reporter for 27 s, and its reset took 31 s. A group that has needed one detour now draws further ones at once.

**Tests.** `only_stream_of_an_exit_resumes_although_its_three_middles_cannot_reach_it` was the expected failure, and `unreachable_exit_replaces_no_middle` still passes.
`detour_around_silent_links_shows_the_guards_to_no_further_middle` and `a_middle_serves_as_a_detour_to_a_listed_exit_and_to_nothing_else` are new.
On real processes, with the path's three middles cut in turn, the stream was reset before (one run), and resumed after 25 to 28 s in each of four runs.

**Cost.** Such a stream has a fourth hop while the partition lasts. A guard that colludes with a detour learns the exit. Its middle learns that the circuit is a resume.

An independent model's test then found that a stream stayed on a detour that had joined the family of its guard or exit, in 3 of 3 runs. The checks for conflicts, and for excluded relays on a shared circuit, now include the detour.
Test: `stream_leaves_a_detour_that_joins_the_family_of_its_exit`.

The same test found four more gaps.

- A stream kept a detour that had been excluded, in 5 of 5 runs: `allows_route` did not know detours.
- After a plain outage of 35 s, 2 to 8 of 10 streams stayed on four hops. A detour now ranks behind a direct standby. `stream_leaves_an_excluded_detour_and_returns_to_a_direct_route` tests both.
- During the partition the stream had no standby, so an upload stalled for 2.8 to 3.9 s when a hop was paused.
- Detours belong to a group, and a download moves streams to new groups, which got no circuit. Chat then shared the download's circuit (p99 of up to 330 ms), `status` omitted it, and the next fault stalled the streams for 25 s in 7 of 15 runs.

## Standbys and further circuits on detours

**Fix** for the last two. A stream takes its group's detours to its next group, and any build for an open stream may use them. A primary with a detour gets a standby over another.
Such a standby counts as missing, so the group keeps probing direct routes. Relays needed no change: the exit sees a resume.

**Wrong guess.** One further detour for the standby seemed enough. In 1 of 50 runs of the pool's model the standby then shared the primary's, so a group now draws all twelve at that point. A detour learns nothing until it is used.

**Tests.** `stream_on_a_detour_has_a_standby` and `transfer_on_a_detour_gets_a_circuit_of_its_own` were expected failures. `streams_that_leave_a_detour_survive_the_failure_of_any_relay_before_their_exit` is new, and fails without the inherited detours.

| Chat, a download and an upload on real processes, one run each | Before | After |
|---|---|---|
| Circuits in `status` | 1 | 3, each with a standby |
| Longest gap at four pauses of 5 s | 0.52 to 0.98 s | 0.08 to 0.19 s |
| 30 s after the partition | Direct primaries | Direct primaries and standbys |

That script did not show the stall of 25 s before the fix either.

**Cost.** The detour and the exit count such a standby as a full circuit. By reading, a full exit closes it after 3 s, and the client builds another.
