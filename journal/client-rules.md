# The client's retry rules and rate limits

These are the details behind [paths](../docs/paths.md) in 0.2.0. The entries in [bugs](bugs) for F14, F15, F23, F24 and F28 have changed some. [Paths and guards](paths-and-guards.md),
[standbys](standbys.md) and [circuit building](circuit-building.md) give the reasons.

| Case | Rule |
|---|---|
| A reserve guard | The next of ten stored reserves, only while every guard in use is down and a TLS handshake with an authority shows that the local network is up (or, after 15 s, one with that reserve). Further ones follow after 2, 16 and then about 60 s. A full guard is not down. A reserve also serves an exit that cannot share a circuit with any working guard |
| Another exit | When the first refuses circuits, is unreachable from two middles, or cannot serve a destination. A request tries up to three. If one lacks a resolver or a port that the next has, it is avoided for that purpose for 30 minutes, unless three of the path's exits lack it |
| Another middle | Only when two of the three refuse, or the guards cannot reach them. A path draws 16 further relays, then one per 10 s |
| Many paths | A client draws 96 middles, then one per 10 s. Paths beyond that rate reuse recent ones |
| Idle circuits | Up to 32 are kept for 30 s. The latest two last as long as their paths, and keep their standbys |
| A report that no hop authenticated | Only the link from the guard to the middle is avoided |
| A circuit and its standby both stall | Nothing is built until one closes, unless they share a guard or middle |
| A handshake is overdue (350 ms, more on slow lines) | Another route is built beside it |
| No other relay is left | One build per backoff (40 to 300 ms) probes it for all streams, resumes first. Each admission allows two more |
| Two middles or two exits in a row are full | If at most 32 others remain, all are queried at once, at most every 2 s. Otherwise the path draws them in turn |
| Every relay for a position is full | The client closes its idle and spare circuits there. A new stream fails after 0.6 s and at least 0.4 s of refusals, or once all have refused. A momentary refusal by any of them is retried for 30 s |
| Two middles report that the exit is not listening, or the only one does for 2 s | Its streams are reset |
| Many circuits fail together | At most 256 builds run at once: active streams first, standbys last |

Adjacent hops have an IP version in common.

## Moves

A circuit's streams move to its standby when it stalls, closes, or a hop announces its shutdown. They also leave a
slow circuit, at most twice in 10 minutes for a path. Moves between open circuits are limited to two, then one per 2 s, and
new circuits to 16, then one a second. The former circuit serves as the standby for a minute, and low-rate streams return
to it after a stall if its round trip is shorter.
