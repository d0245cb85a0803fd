# When a round trip counts as late

## Problem

A round trip that exceeded its circuit's minimum by an eighth plus 30 ms started six probes, then a comparison with the standby, and often a move. P3 allows a saturated relay 50 ms in each
direction, so a line that was merely busy made every session on it do that at once. In a trace of `gradual-chat:slowed`, one queue of 30 to 40 ms raised a middle's load from 190 to 270 kB/s
without any new circuit, and chat then took 0.7 s for 12 s. The standby often shared that line, so the moves gained nothing.

## Options

Virtual time, Linux 6.12, one figure per seed. The first three rows are a prototype's figures for chat's median in `gradual-chat:slowed`, which was 249, 1,384 and 233 ms.

| Option | Result |
|---|---|
| No follow-up probes | No gain |
| Chat moves only to a verified standby; or late round trips raise the timeout | No gain |
| **Late from 100 ms. A standby must still be only 30 ms faster** | 54, 1,314 and 53 ms. The second seed's cause is the relay's admission |
| Count 30 to 100 ms only between timely samples, as after a loss | Not built. Bursts on a busy line have the same pattern |

## Cost

A lossy relay delays single exchanges by 50 to 100 ms, and some of those no longer count. Sessions leave it later.

| Scenario, seeds 1 to 3 | 30 ms | 100 ms |
|---|---|---|
| `degraded-relay:loss`: runs whose latency recovers within 1 s | 3 | 2; the third took **6.7 s**. The prototype had 8.8 s in one of two |
| The same: chat's p99, ms | 139, 149, 141 | 149, 170, 141 |
| The same: chat's slowest exchange, ms | 248, 206, 194 | 236, 225, 221 |
| `shared-line:no-fault`: moves | 3, 1, 0 | 1, 2, 0 |

The last row shows no difference, because that collapse is rare and none of these runs had it. We took the promise on a busy line over the speed target on a lossy one.
