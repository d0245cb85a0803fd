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

The error takes 0.70 s. Relays are asked in turn, so more than about six full ones take over a second on an 80 ms path. Asking them in
parallel was not built: it would multiply the load on a network that is already full.
