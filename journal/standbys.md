# Standby circuits

## Ready, or built on demand

Added latency of the low-rate exchanges that a fault hits, p99 in ms, median (range), in real time at 9e313fa. The alternative is 5cb3d9c.

| Scenario | Ready standby | Built after the stall |
|---|---|---|
| `failover`, four seeds | 193 (186 to 200) | 408 (398 to 462) |
| `failover-endpoint`, three seeds | 185 (184 to 222) | 458 (456 to 485) |

The difference is one build. Only a ready standby meets 300 ms. Each circuit in use has its own, because a download that moved to
the chat's standby would delay it. It is built 250 ms after the first stream, so that a short request costs no second circuit.

With two guards and two middles, at the saturated exit, two real-time runs each at cc47d52:

| | `saturated-path` without, with | `typing-1000` without, with |
|---|---|---|
| Goodput, Mbit/s | 42.1, 42.2 | 36.6, 36.5 |
| Cores | 0.185, 0.183 | 0.226, 0.236 |

The CPU time of equal runs differed by up to 19%.

In `failover-mass`, a middle with 9,600 circuits is killed and another is paused. The affected exchanges gained 346 ms at p99 and 420 ms at
most, and the bystanders nothing (one seed in virtual time, where CPU time is free).

## Storms of moves

The first version moved on every event, and built a third circuit when both had stalled. Without any fault, 12 downloads and 12 chat
streams moved 677 times in 220 s, and goodput fell from 6.0 to 4.7 Mbit/s. We blamed the stall timeout, which was one of three causes:

| Cause | Fix |
|---|---|
| A slow download passed for a low-rate stream, and moved away from its own bulk cells: 207 moves in `surge`, which has one route | A stream that is alone ignores that event |
| A congested exit stalled both circuits, and each group built about 15 more in 6 s | No build while both are open, unless they share a relay; two moves, then one per 2 s |
| New bulk circuits had a short stall timeout | In the data path |

Together these left 6 moves in 30 s (one seed). They were not measured separately.

We also delayed a download's move by 1 s while stalls recurred (7eda1b5). Ten seeds in virtual time, 40 s each:

| `failover-no-fault:loss` | Chat p99, ms | Goodput, Mbit/s | Moves |
|---|---|---|---|
| No moves | 507 | 5.70 | 0 |
| Moves | 489 | 5.55 | 244 |
| Moves, with that delay | 479 | 5.55 | 236 |

It gained nothing, and was removed.

## Returning

A stream stayed on its standby after a spurious stall, and on random networks that route is often longer. Low-rate streams now
return if the old circuit answers and has the shorter round trip. On five such networks, added p99 was 23 ms without this and 15 ms
with it, which is within the noise.

A fault also disturbs healthy circuits, whose standbys may cross the failed relay. So streams return when the old circuit has answered
and their move is not confirmed within two round trips and 100 ms. On ten seeds of the first 68 s of `failover`, that lowered p99 from 313 to
268 ms (by 17 to 94 at 95% confidence).

## At a full relay

Streams that one client opened through two middles with `max_circuits = 100`, on loopback:

| Design | Streams | Result |
|---|---|---|
| No standbys | 200 | |
| A standby takes a tenth of a slot | 180 | Exactly the 10% that is allowed |
| The client closes standbys when it is refused (09fb193) | 200 | After a fault, admitted streams froze for 15 to 19 s in 6 of 15 runs. We suspect that other clients' spares and standbys took the freed slots |
| **Relays keep a reserve for standbys and moves** | 200 | Three of those runs resume in 0.35 s |

A dropped circuit handle closes only after seconds, so new streams failed for up to 3 s after others had ended. A refusal now closes
idle circuits at once.

The error takes 0.70 s. Asked in turn, more than about six full relays took over a second on an 80 ms path.

| Option | Verdict |
|---|---|
| Fail after 0.7 s of refusals | Not built: it fails requests for which a relay has capacity |
| Race the stream's own builds | Not built: a group has one exit, and each further middle would learn it |
| **After two refusals in a row, query the other relays in parallel** | In the model, 30 full relays give the error in under 0.95 s, and the only free one of 30 serves within 1 s |

A query ends at the queried hop, and earlier hops count it as a standby. It adds load to a full network, so there are at most 32 per 2 s,
and none where more relays remain.

Two defects made a momentary refusal fail requests after 0.7 s: the best route alone decided whether a position was full, and any refusal
confirmed an old one elsewhere. We suspected them of the general failures in `fault-random` on an overloaded host. But with three such networks
and four busy loops on one core, the refusals that failed streams had the reason `bandwidth`: the relays' uplink estimates had fallen.

A circuit that a guard or middle admitted from its move reserve used to take new streams, and later downloads. Its group is now retired.
A relay activates a standby silently, so the client cannot apply this to one.

## A standby through the same guard

With 640 relays, most stalls over 1 s had a standby through the primary's guard. We guessed that it was not replaced when the other guard
returned. In the model it is, within 0.5 s, after downtimes of 5 to 300 s. The other guard had been [killed for good](whole-network.md), and
no third is contacted while one works.
