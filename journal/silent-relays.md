# Using heartbeats to repair a double failure

## Problem

After [correlated failures](correlated-failures.md), the stall p99 of a generated network with 20% cut off was still 1.8 to 3.3 s. The target is 1.5 s, and the limit about 0.6 s.

## Method

160 relays need 32 idle cores, and never became ready on five. 35 relays in three regions with 250 chats, 10 downloads and 2 uploads take 3 minutes per seed in virtual time, and have the same tail. Their links are mostly open already, which hides the cost of new ones.
A script joined each stalled stream's moves with its client's builds, hop by hop. Unlike the report, it also counts a stream that has moved before it had anything to send, so its p99 is lower.

## Where the time went

The ten stalls over 1.5 s among 402 in that small network, before any change:

| Streams | Count | The winning build began after | It waited for |
|---|--:|--:|---|
| An upload | 1 | 2.95 s | The teardown |
| All three middles had failed | 2 | 1.8 and 2.9 s | Handshake timeouts |
| The answer was lost | 2 | 1.3 s | A stall notice, and then a probe timeout |
| The request came after the fault, or a download | 5 | 0.8 to 2.7 s | The request, and then its timeout |

Yet each failed relay's neighbour knew of the failure within 0.85 s, from its heartbeat. A stall notice says only that some link is overdue, and an exit can forge it, so the client could not act on it.

## Changes

1. **A guard tells its client when a middle's heartbeat is overdue** (`MiddleSilent`), and the client watches its own links. No later hop can cause either, which removes the objection to repairing idle streams.
   If both circuits have such a *silent* relay, or one has and the other stalls, the race for a third circuit starts at once. Two silent relays count as failed ([one does not](bugs/n-exit-stall-replaces-middle.md)), so two silent middles bring a fourth without a timeout.
   A running race takes up new routes, and no longer waits until all its builds are overdue.
2. **A download that has paused for 0.55 s behind a silent relay has stalled**, and needs no answer from a standby whose relays are not silent.
3. **A silent middle is replaced if the other circuit's guard is silent too.** That race had only two routes, and both failed in 1 of 25.
4. **A standby with a silent middle is replaced by one build.** An idle link is overdue 0.14 to 0.85 s after a fault, and a busy one always after 0.85 s. So the standby's report usually comes first, in just those cases that wait longest.

## Results

The small network, five equal seeds in virtual time, by the script. Changes 3 and 4 were not run apart.

| Changes | p50; p90; p99, s | Over 1 s | Over 1.5 s |
|---|--:|--:|--:|
| None | 0.44; 0.98; 1.79 | 37 | 10 |
| 1 | 0.36; 0.84; 1.55 | 29 | 4 |
| 1 and 2 | 0.36; 0.84; 1.44 | 28 | 2 |
| **All** | 0.36; 0.79; 1.29 | 21 | 1 |

160 relays in real time on 32 idle cores, three runs each, in ms. The first and last rows ran alternately on equal seeds, and the new builds include other changes of the same day. The report's p99 is the third to fifth longest of 275 to 426 stalls.

| Changes | Report: p50 | p90 | p99 | Longest | Script: p99 | Over 1.5 s |
|---|--:|--:|--:|--:|--:|--:|
| None | 527, 505, 396 | 1,184, 1,359, 1,178 | 2,924, 3,314, 1,792 | 3,531, 3,877, 3,096 | 2,420, 2,560, 1,790 | 15, 20, 8 |
| 1 and 2 | 373, 320, 412 | 947, 1,018, 989 | 1,857, 1,983, 2,503 | 1,876, 2,518, 2,710 | | |
| **All** | 375, 375, 381 | 930, 852, 860 | **1,544, 1,594, 2,134** | 1,973, 3,315, 2,459 | 1,320, 1,430, 1,300 | 3, 2, 2 |

**The target is still missed.** With changes 1 and 2, nine of the 22 longest stalls had waited for a second race, which led to change 3.
The stall of 3,315 ms had an intact standby. The script, which follows only streams that were on a failed relay when the first was cut off, did not show it, and it is not explained.

`correlated-cut` has only uploads and pushed messages. Its longest stall fell from 3.2 to 3.5 s (five seeds) to 0.74 to 1.31 s (14 runs).
In `provider-outage` it fell from 0.84 to 0.88 s to 0.67 to 0.78 s with changes 1 and 2 (three seeds). The first 44 s of `failover` met its 500 ms in five of five runs, but its faults are single and found sooner, so we claim no gain there.

## Cost

Moves and circuits per run, in virtual time on three seeds. The first five rows have changes 1 and 2.

| Scenario | Moves before; after | Circuits before; after |
|---|---|---|
| `failover-no-fault:loss`, 40 s | 172 to 198; 186 to 194 | 101 to 108; 101 to 104 |
| `shared-line:no-fault` | 248, 74, 2; 234, 67, 4 | 670, 400, 288; 770, 400, 291 |
| `shared-line` | 202 to 214; 181 to 216 | 843 to 870; 851 to 925 |
| `slow-clients` | None | Equal |
| `fault-short-cuts` | 224 to 274; 218 to 276 | Equal |
| `late-hosts` | 191 to 226; 140 to 226 | 399 to 620; 558 to 637 |
| `late-hosts:subsecond` | 380 to 429; 358 to 481 | 518 to 598; **670 to 809** |

So hosts that stall for under a second cause about 30% more builds. Chat's p99 was unchanged there, and the downloads had 4 to 13% less. The longest gap with 1% loss was 0.73 to 0.85 s before, and 0.88 to 0.94 s after.
Change 4 left 15 seeds of `shared-line:no-fault` exactly as they were. In five other pairs, which were not exact repeats, that line collapsed once with it and never without; it also collapses in one of the three old runs above.

A guard can now select a standby's middle by a report, as it could by delaying a handshake. Such a replacement counts toward the warning about a guard, like a late handshake. An outage draws a fourth middle for more paths than before.

## What stands in the way

- **The heartbeat.** A lost answer or a paused transfer is noticed 0.85 s after the fault. Halving that doubles the heartbeats, which already take more CPU time than the payload in a large network.
- **The build.** It takes two round trips, and two more of each link that is new: 0.6 to 1.2 s on routes through Asia. With the heartbeat, that is 1.5 to 2 s for a few streams in each run.
- **A second race**, when the fourth middle has failed too: about one stream per run, for 2 to 2.5 s.

## Not built

| Option | Why not |
|---|---|
| The guard reports a silent link during a handshake | It needs an open link to that middle, which most pairs of a large network lack |
| Race at the first silent relay | A heartbeat that is 140 ms late would start four builds for each stream of that link |
| Replace a standby whose guard is silent | A short outage of the client's own line would rebuild all its standbys |
| Replace a silent middle when the other circuit only stalls | An exit can cause that stall |
| Take a reserve when the last guard is silent | A pause of 2 s or a short local outage would then draw a guard. See [F48](bugs/f48-stalls-without-a-standby.md) |
