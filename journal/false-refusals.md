# Refusals of load that fits

Opens failed in 16 of 19 runs of `fault-random-moves`, whose 56 flows need a fraction of a guard, and `many-links` refused circuits at
half of its capacity. We logged every admission decision, and sorted a refusing guard's circuits by their last use. We had expected one
cause, a low uplink estimate. There were six.

| Cause | Evidence | Change |
|---|---|---|
| The backlog after a fault passed for load | 950 kB/s of low-rate cells for 2 s, where the flows offer 150 | The refusal is momentary (`interactive_burst`) unless the circuits' mean rate over 4 s is too high as well |
| One refusal failed a request that was over 0.6 s old, even while its next build was succeeding | Requests had waited for a paused relay first | A request gets 0.4 s from the first refusal, and an admission at that position ends the timeout |
| Clients' unused circuits filled the guard | Of about 400 circuits, 70 to 80 had a stream. The rest were idle, spare, standby, or released and lingering for 3 s | Any refusal closes a client's older idle circuits there. A circuit that never had a stream does not linger |
| A pause in the uplink test passed for the capacity | 16 of 50 Mbit/s for a second, and 212 refusals; thousands at 1 Gbit/s on a busy host | A running test refuses no circuit |
| A low capacity lasted, because refusals kept away the load that would correct it | 712 of 1,000 Mbit/s for 13 s after a test had timed out | A mostly idle relay that refuses tests again |
| A full downlink delayed the ACKs, and the uplink estimate fell | 4.7 of 12 Mbit/s for 3 s in `many-links` | None in admission: the relay really sent that slowly. With the [queue model](queue-model.md), two runs had no refusal |

Failed opens in the first 100 s of `fault-random-moves`, on Linux 6.12 in virtual time, nine seeds:

| Build | Failed opens | Runs with any | Worst run |
|---|--:|--:|--:|
| Before | 132 | 6 | 35 |
| All changes but the closing of idle circuits (`451d07c`, with other changes to standbys) | 69 | 5 | 29 |
| With it | 11 | 5 | 3 |

The first change alone gained nothing in four runs: the circuits that it admitted then met the limit on their number. The remaining failures
have the reason `bandwidth`. In those that we traced, one guard was dead, and a client returned from a 7 s outage with 25 requests.
At `2913c40`, with the new uplink estimator, three whole runs on two other seeds had no failed open.

## The uplink test

We first made a refusal during a test momentary (`9cb8981`). But the label outlasted the test's timeout, and it does not help a peer that does not retry.
Then we asked whether the early limit was still needed, now that a slow uplink confirms its capacity in about a second. Streams admitted by cold relays, in virtual time:

| Relays, opens | Limit | Seeds | Early limit after 300 ms | After 700 ms | None |
|---|--:|--:|---|---|---|
| Three of 10 Mbit/s, 750 in 6 s | 348 | 6 | 339-343 | 337-342 | 342-346 |
| The same, 1,000 at once | 348 | 6 | 333-347, once 984 | 339-347 | 324-349 |
| Three of 4 Mbit/s, 225 in 6 s | 139 | 6 | 139-153 | 138-172 | 135-157 |
| Only the middle has 10 Mbit/s, 750 in 6 s | 348 | 2 | 352 | | 352-354 |
| The same, 1,000 at once | 348 | 2 | 1,000 | | 1,000 |

It gained nothing, so a test's estimate now counts only after its timeout. The false refusals at 1 Gbit/s did not appear in 36 runs on quiet machines, and we did
not repeat them on a busy one afterwards. The last row remains open: a cold guard or middle admits a whole burst.

`stale-capacity.toml` lets a line recover from 3 to 30 Mbit/s while the relay is idle. Without a second test, users were refused until the end in 10 of 10 runs. With
it, all were served within 1.8 s. The test lasts 2 s, and the pause before the next quadruples up to an hour unless the capacity has grown.

## A burst, or more users?

| Option | Verdict |
|---|---|
| Average the load over 4 s | Not built. Five new flows of 256 kbit/s a second would pass the whole of a 10 Mbit/s uplink before the average reached 70% |
| Refuse momentarily until that average agrees | Not built. A relay that is filling up would leave its first refused users without an error for seconds |
| **Average the rate per circuit** | More circuits raise the product at once, and a burst of the same circuits only slowly |

## `max_circuits` is a ceiling

A guard or middle cannot verify that a circuit serves moving streams, so any client could take the 50% reserve for moves. That is
harmless above a limit that we derive with slack, but not above one that an operator has set.

| Option | Verdict |
|---|---|
| Keep the reserve below the ceiling | Not built. New users would get two thirds of it, and standbys may cost them a tenth |
| No reserve above the ceiling; a refused move has priority for 1 s (`2fe4674`) | Waiting users took the slots that a fault had freed. A chat activates its standby seconds later, and was then torn down |
| **The same, and a circuit whose link fails leaves its slot to a move for 20 s** | A liar gains only its turn before new users |

The ceiling has a price. `fault-full-exit` with the limit on the only guard, two seeds each:

| | Chat's added p99, ms | Refused activations |
|---|---|---|
| 50% above the ceiling | Under 50 | 0 |
| Priority alone | 2,941 and 5,136 | 53 and 73 |
| With kept slots | Under 50 and 105 | 19 and 39 |
| The same, with middles paused instead of killed | Under 50 and 78; downloads wait 1.3 and 1.5 s | 86 and 110 |

After a pause no slot is free until the teardown, and a circuit that streams have left still counts in full.

An exit or endpoint still exceeds the ceiling, since no other node can take its streams. Its reserve for standbys was the whole
capacity, and is now one circuit for each stream that it holds.

## Verifying a move

We looked again for a way to keep clients without streams out of the reserve for moves, and found none.

| Option | Verdict |
|---|---|
| A blinded token from the stream's exit | Any client can open a stream and move it, so it costs an attacker one stream, or one exit of its own. It would add a primitive and a list of spent tokens to every relay |
| The guard vouches for a move | It sees no failure if the stream comes from the client's other guard, which is the case that needs the reserve most |
| A relay opens the reserve only after it has seen a failure | The target of a move usually has no link to the failed relay, and a stall causes moves before any teardown |
| A share of the reserve for each link | It limits one guard's clients together, so an attacker refuses their moves, and uses other guards for the rest |

The client alone decides when a stream moves, so a false move can always be made a true one. None of these was built.
