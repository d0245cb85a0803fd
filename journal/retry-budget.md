# Backing off repairs

## Problem

In `shared-line`, four guards with 72 chatting clients use 55% of one 2 Mbit/s line. It falls to a tenth for 5 s. In 0.3.0 it then stayed full until the end of every run, with a median exchange
of 7 to 11 s, about 200 drops and 45 builds a second.

The loop has three parts. A lost heartbeat sends a stall notice along every circuit of its link, and both ends probe: 12 cells in 6 s for each circuit. For all 288 circuits that alone is, by calculation, more than the line.
A queue of 80 ms moves a stream, which resends its data over the same line. And after each teardown a client rebuilds a primary, a standby and two spares, which restores the first load.

A prototype had tried unconditional dampers (its figures, on 0.3.0):

| Dampers | Runs that recovered |
|---|---|
| Slower heartbeats; no probes on unused circuits; those with a 0.5 s longer probe timeout | 0 of 1 each |
| No standby or spare for 15 to 30 s after any teardown or late handshake | 0 of 2 |
| That, and the longer probe timeout | 1 of 2, after 27 s |
| That, and no probes on unused circuits | 4 of 4, after 13 to 27 s |
| The delay of standbys, and slower heartbeats | 2 of 2, after 7 and 9 s |

Each of them slows an ordinary failover or weakens the 5 s teardown. So the question was how a client can tell congestion from the failure of a relay.

## The first backoff

A timeout names the relays that could each have caused it: the guard, the two ends of a link, or the whole route. The client intersects these sets for 3 s after a timeout, also with the late handshakes of its repairs.
**An empty intersection starts the backoff.** One failed relay is in every set, and closed connections are not counted, so neither a pause nor a kill starts it.

Standbys then wait for 16 s, or 32 s if timeouts continue, and spares for twice that. Only when a circuit *built during* the backoff stalls do streams wait too: 0.5 s for a move, and until the teardown for a new circuit.
That second step separates congestion from a provider's outage, in which new circuits work.

A token bucket for the client did not fit. Here a client must withhold three builds, while a client with 1,000 streams needs 500 after one relay's failure.

## What was tried for it

Virtual time on Linux 6.12. The figure is the time from the end of the fault until the p99 stays within 10 ms of its earlier value. Runs ended 21 to 34 s after the fault.

| Variant | Recovery, s |
|---|---|
| Delay of 4 s, doubling to 16; moves delayed by 0.5 s | None (1 run) |
| That, closing spares, and spacing racing builds | None (1) |
| That delay, and no replacement of a stalled circuit | None (4, with and without closing spares and standbys) |
| The same with a fixed 20 s | 13.7, 12.2 |
| Also closing spares and standbys at the start | 11.5, 11.3 |
| Only teardowns start the backoff; delay of 8 s, with or without spaced racing builds | None (2) |
| The same with 16 s | None within 24 s, but the median was back (1) |
| Late handshakes after a teardown count too; 16 s; spaced racing builds | 12.6 |
| That, with streams delayed from the start and no third circuits | 12.6 |
| That, closing spares, and counting stalls of over 0.5 s | 15.7 |
| **Without the spacing, which became the first backoff** | 13.0 |

- **The delay must outlast the backlog.** A client sees a timeout only every 10 s or so, so a delay of 4 s ended and the client rebuilt: 144 standby and 116 spare builds against 143 for resumes. I had expected the doubling to find the right length.
- **Nearly every client must back off.** One that keeps four circuits causes four times the probes. With late handshakes, 71 of 72 did.
- Late handshakes cannot start a backoff by themselves. A busy client behind a slow uplink has them all the time, through both guards. This is by reading; it was not run.
- Closing unused circuits and spacing racing builds were within the noise, and are not in the client.

A second seed took 12.2 s. The other cases, one run each: four times the size 13.7 s, 20% of loss 8.6 s, 1 s of delay 10.7 s, and a line of 3 Mbit/s 4.9 s (never without the backoff). The commit "Try dampers for repairs, and returns to a transfer's route" has the later variants.

**Not fixed: the collapse without a fault.** In a trace, eight exchanges began within 0.2 s and queued for 80 ms. About every exchange then moved once, which filled the FIFO within a second, and the first losses started the notices.
These are each client's *first* moves, so no backoff can see them coming. With the backoff it happened in two of six seeds within 36 s, and in one of three with an earlier variant. Those runs ended before a full recovery; in the two that lasted longer, the drops and the median were falling. Preventing it takes cheaper probes after a notice, or fewer heartbeats.
With the second backoff, and [notices to only one end](idle-circuits.md#results), it happened in two of twelve seeds. In the one traced, it was over after 14 s.

## The second backoff: evidence of congestion

The first backoff could not tell congestion from any other outage that hits both guards. After a cut of 5 s of the client's own line, an independent test paused one relay: streams stalled for 2.9 to 3.1 s in 7 of 7 trials, against under 0.5 s in 0.3.0.
The client had no standby, and took the first stall of a new circuit for congestion. And after six of six faults of `transient-faults`, a new user's fetch took 390 ms instead of 225 until the end of the run, for lack of spares.

A full FIFO is visible in a guard's handshake, which costs little and has a stable minimum. So the timeouts still start the backoff, but **only a late answer of a guard makes it long**.
Standbys and spares are built one at a time, and one whose guard answers late is given up at its first hop.

`shared-line` with [idle circuits](idle-circuits.md), which were removed later, until chat's p99 stays within 50 ms of its idle value. Runs ended 25 s after the fault.

| Variant | Recovery, s |
|---|---|
| The first backoff | 11.0, 10.1, 20.7 |
| A delay of 2 to 4 s for everybody, and 0.5 s for streams | Never in 3 runs, with 45 builds a second |
| Trials every 2 to 4 s, given up after a late answer | 23 s or more in 3 runs |
| Trials every 2 s until an answer is late, then every 16 s; streams wait for 5 s after a late answer | 20.7, 22.5, and never in two runs |
| That with fewer probes | 19.1, 16.9, never |
| **That, and streams wait for 12 s** | 13.1, 11.3, 17.3; [fewer notices](idle-circuits.md#results) then saved 2 s more |

Without idle circuits, the last variant took 12.3, 12.4 and 20.7 s. The other cases took 12.3 s (four times the size), 12.3 s (loss), 9.8 s (delay) and 5.4 s (3 Mbit/s), in one run each.
After a cut or a pause of the client, the independent test found all standbys and spares again, and no stall.

- I had expected idle circuits to make any long delay unnecessary. But the builds alone are too much: by calculation, 216 circuits and 72 links take 1 MB, or 7 s of the line's free capacity.
- Even failed trials are not free. Each costs about 1 kB, and the first through a guard also a TLS handshake.
- A stalled stream that gets another circuit keeps the old one as its standby. With standbys, moves alone kept the line full at 7 builds a second.

The commits "Shorten the backoff of repairs to a few seconds" and "Try trial builds every few seconds during a backoff" have the second and third rows.

## Cost to a single relay's failure

The first 44 s of `failover`, one run each:

| Variant | Added p99, ms | Longest gap, ms |
|---|--:|--:|
| The backoff above | 243 | 378 |
| Also delaying a group's moves after both of its circuits stalled | 251 | 401 |
| Also after a stall that ended before the move was confirmed | **656** | 385 |

A saturated network has needless moves all the time, so they must not delay the next one. Neither rule can act on a client's first move, which starts the collapse without a fault, and both were dropped.

With everything that the client now does, including the third circuit and [returning transfers](home-routes.md), the whole of `failover` gave 251 and 241 ms, with gaps of 399 and 423 ms. 0.3.0's published figures are 248 and 392 ms.
The slowest teardown took 3.7 s in `fault-chain` and 3.4 s in `fault-chain-one-way`; before, at most 3.7 and 3.5 s.

## A third circuit

A client used to build nothing while its primary and a disjoint standby both stalled, since the cause is usually at an end. When a provider fails, it is often two relays, and the stream waited for the teardown.
Now it builds a third circuit, once in 30 s. In `provider-outage`, 40% of the guards and middles are cut off:

| | Excess p99, ms | Slowest exchange of each session that waited over 0.5 s |
|---|--:|---|
| Without | 2,241 | 16 at 1.9 to 3.7 s |
| With, two runs | 766; 1,499 | 13 at 0.7 to 1.6 s and 2 at up to 3.4 s; 15 at 0.8 to 1.7 s and 5 at up to 3.5 s |

A tenth of the clients should lose both guards, which fits the second group, but the records do not say which did. The first group misses a target of 1.5 s slightly: two stalls take 0.6 s to detect, a build and a resume 0.35 s,
and each attempt through a failed relay another 0.35 s. These runs waited 400 ms from the first stall; the client now waits 150 ms from the second.
In a run of that version, 13 sessions waited 0.6 to 1.5 s and 5 waited 2.6 to 3.4 s.

**Racing both guards.** With one guard and two of a path's three middles cut off, the client made two wrong attempts. It now starts two builds, through different guards and middles, which leaves at most one.
In a variant of `provider-outage` in which all 60 clients lose exactly one guard, the slowest exchange took 1.63 and 1.78 s before, and 1.23 and 1.43 s with the race.
Telling the pool of a guard's overdue heartbeat would need no second build, but comes too late for a link that had only idle circuits.

A third circuit has a cost. When all 72 streams of `shared-line` closed in the same instant, both circuits of most clients stalled, and 144 builds joined the burst. In that run a write waited for over 1 s, which three such runs without third circuits did not show.

## Returns and notices kept the line full

With [fewer heartbeats](heartbeats.md) the line is 44% used instead of 55%, and we expected a faster recovery. It took 22.7 to 23.9 s in four runs. So we counted every cell that the clients and exits sent, in a second 15 s after the fault:

| | Without a fault | Then |
|---|--:|--:|
| Cells with data | 55 | 55 |
| Cells with only a probe or a receipt | 12 | 165 |
| Cells of moves | 0 | 23 |
| Ends of the 8 links between guards and middles that became overdue | 0 | 6 |
| Moves to a newly built circuit, without any stall | 0 | 4 |

The last row was a loop without a bound. A session returns to its first route if that was shorter, and a circuit that is built during congestion always seems longer. Each return added a circuit, which the next notice then probed.

| Variant | Recovery, s |
|---|---|
| Before | 22.7, 22.8 |
| Moves wait for 2.5 s instead of 0.5 | 22.5 |
| No notices for clients' links; for no link at all (both break P2) | 22.7; 14.3 |
| No notice for a missing ACK (breaks P2) | 21.7, 12.1 |
| A notice waits for 4 or 16 times the link's queueing delay | 22.7, 19.8; 17.8, 17.9 |
| A session's return waits like a spare | 18.7, 13.2 |
| **That, and a missing ACK counts only once the peer has stopped writing** | 12.7, 11.7 |
| That, without any notice for a missing ACK | 14.2, 13.1 |

Waiting for the queueing delay failed because a link that is opened during congestion takes the queue for its minimum round trip. The heartbeats' delay forgets its minimum after 5 s, and showed only 20 to 56 ms of a full FIFO.

Not built: probes as link frames, which would share packets and cost a quarter as much. They would give a guard a second signal to an exit.

The other cases then took 7.1 and 8.2 s (loss), 6.9 and 7.8 s (delay), 4.1 and 5.1 s (3 Mbit/s), and 9.6 and 10.2 s (four times the size). `no-fault` did not collapse in ten seeds.
`provider-outage` recovered its goodput in 3 and 9 s, with an excess p99 of 0.65 s.

### Two new features reopened it

Tail packets and the comparison of middles were added next, and each is work that the line has to carry. The second column counts until the last exchange of over 0.35 s.

| Variant | Recovery, s | End of the congestion, s | Collapses without a fault |
|---|---|---|---|
| Both | 16.8, 19.1, 27.3, 28.9 | | 2 of 4 |
| No comparisons | 22.5, 15.8 | 21.6, 15.6 | |
| No tail packets | 11.7, 10.4 | 11.7, 10.2 | 1 of 4 |
| Neither | 14.2, 13.0 | 11.6, 11.3 | |
| No tail packet while the round trip is 55 ms above its minimum | 18.7, 11.5 | 11.7, 11.0 | 2 of 4 |
| **A round trip 40 ms above its minimum ends the link's lossy state** | 21.5, 10.2, 19.1, 22.9 | 11.6, 9.7, 9.6, 12.2 | |
| That with 20 ms, which a delayed ACK can reach | 22.1, 10.9, 10.4, 22.9 | 10.5, 10.3, 9.3, 10.0 | |

A full FIFO's losses had made every link lossy for its next 1,000 segments, which on a client's link is minutes. With that ended, the congestion lasts as long as without tail packets.
Chat's p99 in `lossy-links:relay-loss` stays at 149 and 154 ms; with 20 ms it rose to 179.
In the two runs of over 20 s that we traced, the rest was a few exchanges of 175 to 240 ms, while the clients built circuits again.

**Still open: the collapse without a fault.** All 72 chats count as interactive at about the same time. Their comparisons add up to 11 builds a second and raise the line's use to about 55%, where one burst of first moves fills it.
Preventing that takes evidence of a shared queue before a client's first move. The delay of both guards' heartbeats is the candidate, but it is up to 0.7 s old. Not built.
Clients [no longer compare](fastest-middle.md#short-routes) routes as short as this scenario's, and none of eight runs collapsed afterwards. Longer routes were not tested.

Comparisons are now [spread over 30 s](fastest-middle.md#spreading-the-comparisons), on routes of any length. A burst of first moves can still fill the line without them.

### What remains after the fault

The line stays full for 10 to 12 s. In a trace of that time, the 72 clients had about 350 handshakes with guards and completed 190 circuits, and their first moves and resent data came on top.
Three further dampers, on three seeds each, with the time until the network has recovered:

| Variant | Recovery, s |
|---|---|
| None (two seeds) | 11.9, 11.1 |
| No racing build for 2 s in a backoff | 11.6, 10.5, 11.6 |
| Stalled streams wait from the backoff's start, not from a late answer | 11.8, 10.9, 11.6 |
| No follow-up probes after a late sample | 13.3, 10.3, 10.5 |

None is beyond the noise, so none is in the client. On other seeds, without them:

| Case | Recovered, s | Chat's p99 stays within 50 ms of its idle value, s |
|---|---|---|
| A tenth of the rate | 12.4, 10.2, and one run that did not count | 12.4, 12.4, 9.6 |
| That at four times the size | 10.8, 10.2 | 9.7, 9.9 |
| 20% of loss | 11.9, 7.9 | 13.2, 18.3 |
| 1 s of delay | 10.7, 7.9 | 11.0, 18.3 |
| 3 Mbit/s | 5.0, 5.4 | 4.6, 5.1 |

In the run that did not count, the congestion ended after 12.4 s, but an exchange took 386 ms in the last second, when all streams close.
In the traced runs, rebuilding standbys and spares raises the line's use from 45 to about 55% for another 20 s, which causes the single slow exchanges of the last column.

## Feedback loops

| Loop | Bound |
|---|---|
| Teardown, rebuild, more load | After a late answer, one circuit for each group, and one trial in 16 s |
| Stall, replacement circuit, more load | None is built for 12 s after a late answer in a backoff; otherwise 16 at once, then one a second |
| Stall, move, resent data | Two at once, then one in 2 s; 0.5 s later in a backoff |
| Two stalls, third circuit | One in 30 s, from two builds |
| Stall, move, return to the first route | Only with a full budget of moves; every 2 s, then every tenth of the time since the first stall |
| Congestion, a longer round trip, a session's return, more circuits | In a backoff, a session returns no sooner than a spare is built |
| Many streams end, a queue, moves of those streams | The end of a stream stalls [250 ms later](crowds.md#starts-as-bytes-and-the-steps-at-a-crowds-start-and-end) than data |
| Loss, tail packets, more loss | None on a link whose round trip shows a queue |
| Late handshake, racing build | Six for each group; the timeout follows the handshakes' durations |
| Refusal, retry | One probe for each relay and 0.3 s; for spares and standbys, about one a second. Refusals start no backoff |
| Lost heartbeat, notice, probes, more loss | One notice in 3 s for each circuit, to one end unless it carries bulk. **That is not below the line's capacity**, so it ends only with the teardowns |
