# The fastest of a path's middles

## Problem

On 48 relays in three regions (`regions-real`), chat's median round trip is 294 ms, and all of it is propagation: queueing and serialization add 0 ms at the median and 26 ms at p99.
So only a shorter route helps. The target was 15% less at the median. Guards and exits must not be chosen by latency, which leaves the middle.

## The limit

A model of that scenario draws relays by weight and adds up the delays. It reproduces the measured median, and shows that the target is out of reach:

| Route, in the model | Median, ms | Mean of the runs' medians, ms |
|---|--:|--:|
| The first middle | 296 | 311 |
| The faster of two | 285 | 286 |
| **The fastest of three** | 276 | 280 |
| The same, if it saves 5%; 10% | 276; 285 | 280; 282 |
| The fastest of all middles in the network | 276 | |
| The fastest of three middles and both guards | 276 | 255 |

The median flow crosses an ocean between its client, guard, exit or server, and no middle removes that. A middle helps the flows that it sent on a detour: the mean falls by 13%, and the first quartile by 22%.
A prototype's model of 6,500 relays in 22 cities, whose distances are less discrete, gave 21% at the median (261 to 206 ms).

## Options

| Option | Verdict |
|---|---|
| Take the faster of primary and standby, at no cost | Rejected: they have different guards, so latency would choose the guard (5 to 6.2% hostile in the large model) |
| Subtract each guard's own round trip from those two | Rejected: the distance from guard to middle remains, so it says little about the other guard's route |
| Time the exit's handshake instead of probing | Rejected: a missing link adds two of its round trips, and a third to a half of the links are missing in a large network |
| Compare on spares, before any stream | Not built. It would also shorten a site's first page, but triples the builds of every path, and sends the transfers that start there to the best-connected middles |
| **Two candidate circuits once a stream is interactive** | Built. Only paths that gain from it pay, and a limit of three comparisons and then one in 30 s bounds the cost |

The winner replaces the group's [home route](home-routes.md). So the move, its reversal if it is not confirmed, and the return after an outage are that rule's, and the comparison only measures.
Candidates belong to no group, because a group's running build delays its next one, which may be a repair.

If the winner is the standby's middle, both circuits share it until a new standby is built, for about three round trips. We did not delay the move for that.

## Result

`regions-real` with only its chats and 15 s of load, ten seeds each in virtual time on Linux 6.12. The times are in ms:

| | Median of the runs' medians (range) | Mean | p25 | p75 | p90 | p99 |
|---|---|--:|--:|--:|--:|--:|
| Before | 296 (277 to 347) | 320 | 206 | 387 | 495 | 595 |
| After | 280 (207 to 313) | 286 | 188 | 366 | 475 | 593 |

That is 6% at the median and 11% on average, as the model predicts, and **misses the target**. What stands in the way is the rule that latency selects no exit or guard.
In the large model, a choice among two exits and both guards would give 142 ms instead of 261, and raise the chance that both ends are hostile from 0.25 to 0.68%.

## Short routes

The first version compared every route over 40 ms. In `shared-line`, whose routes take 85 ms, 72 clients that start together then made 11 builds a second for no gain. That collapsed the line without a fault in about one run of three.
Routes under 150 ms are now left alone. A middle on another continent adds at least that much, and in `regions-real` every shorter route already has a middle in the best region. The figures above were not measured again.
Afterwards, none of eight runs of `shared-line:no-fault` collapsed.

## Spreading the comparisons

That threshold hid the cause: clients that start together also compare together. Each comparison now waits for a uniformly random time of up to 30 s, which replaces the token bucket and its retry timer.

| Option | Verdict |
|---|---|
| Charge comparisons to the retry budget | They already wait during a backoff, but no client has one before the first burst |
| One slot every 30 s, with a random phase for each client | Rejected: exits could link a client's circuits by that phase |
| **A new random delay for each comparison** | The gain comes 15 s later on average, so a session of under a minute gets only part of it. A client with many sessions compares twice as often as before |

`shared-line:no-fault`, with 55 s of load:

| Routes | Threshold | Delay | Runs that collapsed |
|---|---|---|--:|
| 85 ms | None | Up to 0.6 s | 1 of 4 |
| 85 ms | None | Up to 30 s | 0 of 4 |
| 175 ms | 150 ms | None | 0 of 3 |
| 175 ms | 150 ms | Up to 30 s | 0 of 11 |

These counts are too small to prove the gain alone. A long route also tolerates a longer queue before its streams move.

**Comparisons were not the only cause.** With the threshold, so without any comparison, one of three further runs on routes of 85 ms collapsed. A queue of 45 ms was followed by 10 moves in a second, and the FIFO overflowed in the next.

The threshold stays, now for the gain alone. In the model of 6,500 relays:

| Route | Share of the routes | Mean gain, ms | Share of the gain |
|---|--:|--:|--:|
| Under 150 ms | 22% | 6 | 2% |
| 150 to 250 ms | 28% | 26 | 12% |
| 250 to 400 ms | 32% | 64 | 36% |
| Longer | 18% | 161 | 50% |

## Is any of the gap ours?

The prototype's model had predicted 21% at the median, and this scenario gave 6%. A second model of the scenario, written anew, drew 3,000 runs of 16 chats:

| Route | Mean, ms | Median of ten runs' medians, ms: 5th, 50th and 95th percentile |
|---|--:|---|
| The first middle | 328 | 290, 299, 329 |
| The fastest of three | 286 | 276, 280, 290 |
| The fastest of all | 280 | 276, 276, 285 |
| The fastest of three middles and both guards | 254 | 236, 267, 276 |

So the two models differ in their geography. With three regions, a round trip takes one of a few values. With the best middle, 276 ms covers the 40th to the 55th percentile: two crossings between Europe and North America, which the guard, exit and server fix.
None of 300 modelled batches reached the target of 252 ms with any choice of middles, and only a quarter did if latency chose the guard too.

Seven runs of the whole scenario answer the rest. An exchange takes 0.2 to 0.3 ms more than its own route's propagation at the median, and 5 to 27 ms at p99, so there is no queue or further round trip to remove.
The threshold of 150 ms exempts only routes that are far below the median.

One part is ours: the random delay of comparisons. The runs last 45 s, and their median is 296 ms, as without any comparison. In their last 8 s it is 288 ms (277 to 347), against the model's 280.
A client compares its two sessions one after the other, so some have not moved by then.

## Slow relays

The pages that took the most round trips mostly crossed a relay under 10 Mbit/s. In the large model, avoiding those lowers a page's p99 from 6.6 to 5.2 s.
A fixed threshold would empty a network of slow lines, so a relay must also be below a quarter of the weighted median, and within the lightest 2% of its position. Relays of equal weight are all slow, or none is.
A generated network, where most relays have the minimum of 5 Mbit/s, thus has no slow relay.

The draw of middles is unchanged, and only their order changes. A slow middle therefore keeps its share of standbys and of separated transfers.
A slow exit cannot be left later, so it is never a path's first. Where downloads saturate all exits without any refusal, that leaves up to 2% of their capacity unused.
The gain for pages was not measured in a run: `regions-real` has about 50 pages, of which two would cross such a relay.
