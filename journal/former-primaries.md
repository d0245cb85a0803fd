# Former primaries

After a move, relays counted both of a stream's circuits in full. A delay of 5 s at the middles moves every stream, so guards at 61% of their capacity stood at 122%.
The client replaces a former primary after a minute, but relays admit standbys only up to 110%. With 0.3.0, new users were then refused until the end of all five runs, up to 300 s later.

| Option | Result |
|---|---|
| After a refusal, the client closes former primaries that are due for replacement | A prototype's figure: new users were admitted after 57 s |
| Replace them sooner | Not built. Each move would cost a build, just when the network is congested |
| Relays count any quiet circuit as a tenth | Not built. An idle session would lose the slot that it was admitted to |
| The client sends a frame at the moment of the move | Not built. Streams often return within a round trip, and the cells in flight would use up the new allowance |
| **The frame `Deactivate`, which each node applies in its next maintenance period** | Below |

`former-primaries`, virtual time on Linux 6.12. A new user fetches every 2 s, from the given time after the delay's end:

| | From | Failed fetches | Slowest fetch, ms |
|---|---|---|---|
| Without the frame, three seeds | 5 s | 6 of 8 in each run | |
| With it, the same seeds | 5 s | 0 | 220, 336, 713 |
| With it, two other seeds | 3 s | 0 | 210, 305 |

In one of eight runs with the frame, a write waited 1.5 s and two circuits were torn down falsely. We did not trace that. The three runs without the frame had neither.

A single relay's failure costs about the same. In the first 30 s of `failover`, three seeds, the added p99 was 240 to 250 ms without the frame and 241 to 257 ms with it.
The longest gap exceeded its 500 ms once in each variant, with 567 and 605 ms. `fault-chain` tore down within 3.4 s in two seeds.

## Details

- **The ends need no command.** `Protect` already tells both that a circuit is a standby. One that then has no streams for a period is deactivated, so the far end frees its slot without a frame.
  None crosses the middle, where it would let a guard mark a circuit for an exit. An exit before an endpoint learns nothing, so the replacement after a minute stays.
- **A relay does not renew the allowance when the frame arrives.** Our first design did. A client could then have sent a frame for every 16 KiB and moved any amount as a tenth, and
  alternating it with `Activate` would have filled the guard's queue of control frames to the middle. A deferred frame allows 16 KiB and one such pair a second. New standbys already give a cheater more.
- **The client counts the same bytes as its relays.** Late cells or many probes make those activate a standby silently, and the client then sends the frame again.
- A circuit that has freed its slot must get one again when its streams return, like any standby.
