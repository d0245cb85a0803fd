# When the standby fails with its primary

## Problem

When 5% or 20% of a [generated network](generated-network.md) was cut off at once, the streams that kept their far end and a guard stalled for 1.6 and 3.5 s at p99. The target is 1.5 s.
With 20%, a quarter of the streams that the fault hits lose their standby too. In 2.4% of them, by calculation, all three middles of the path fail.

## Why the last were last

We joined each stalled stream's moves with its client's builds, hop by hop, from the run's history. One run of 160 relays in real time on an idle 32-core host, with 20% cut off. The first three changes below were switched off, and the race had two routes.

| Streams | Count | Stall p50; p90; longest, s | Over 1.5 s | Where the time went |
|---|--:|--:|--:|---|
| Chat with an intact standby | 234 | 0.26; 0.49; 0.95 | 0 | The probe timeout of 1.5 round trips |
| Transfers with an intact standby | 22 | 0.91; 1.53; 1.95 | 3 | The tolerated gap, the probe timeout, a round trip to verify the standby, and one for the move |
| Transfers that needed a new circuit | 7 | 3.50; 3.60; 3.60 | **7** | They waited for the teardown. A transfer reported no stall until its standby had answered, so the client never built a third circuit for it |
| Chat that needed one | 88 | 1.20; 2.18; 4.48 | **25** | Two probe timeouts in turn, the second with the 250 ms of a new circuit, and 150 ms more. Then each attempt through a failed relay cost a handshake timeout of 0.8 to 1.1 s |

One more kind showed among the chats. The request had arrived, and the answer was lost. The exit asked for a move over the failed standby, and the client learned of it only with its next request, after 2.3 to 2.9 s.

We had suspected the builds' long round trips. They take 0.3 to 1 s, which was the smaller part.

The limit for a stream that needs a new circuit is about 3.5 round trips to its exit: 1.5 to notice, and 2 to build over existing links. That is 1.5 s at 430 ms, which routes through Asia exceed.

## Changes

1. **A transfer reports its stall as *overdue*** while its standby is silent. It still moves only to a circuit that has answered, and a new one has.
2. **The standby of a transfer is probed three quarters of a round trip before the stall**, instead of 60 ms. On a route of 80 ms that is the same.
3. **The third circuit starts at the latest time that still keeps P4**, which is 1 s less 4.5 round trips after the first stall. From 220 ms on that is at once. The standby's answer cancels this *hedge*, usually before it reaches the exit.
   A route of 70 ms would hedge after 0.7 s, when the second stall has long started the build. So the short routes of `shared-line` get no new work from it.
4. **It races all four other routes of the path** instead of two, and so does each further attempt.
5. **A stall notice's probe counts as a stall while a request of the last 2 s has no answer.**
6. **The move to a third circuit ignores the limit on moves.** A circuit that answers once more as its relay fails takes the streams back, which used up that limit. The new circuit then waited 0.7 to 1.1 s for its streams.

## Results

The report's stall of all streams that keep their far end and a guard, in seconds. Each row is one run of 160 relays in real time, with 120 to 390 such streams, so the p99 is the second to fourth longest stall.

| Cut off | Changes | p50 | p90 | p99 | Timing |
|--:|---|--:|--:|--:|---|
| 20% | None | 0.52 | 1.86 | 3.60 | Valid |
| 20% | 1 to 4, racing only the first attempt | 0.42 | 1.18 | 3.01 | Valid |
| 20% | 1 to 4 | 0.43 | 1.15 | 3.19 | Valid |
| 20% | 1 to 5 | 0.40 | 1.18 | 2.37 | Packets 412 ms late |
| 20% | 1 to 5, and 5 after data in either direction | 0.51 | 1.44 | 2.44 | 67 ms late |
| 20% | **All** | 0.39 | 1.07 | **2.51** | Valid |
| 20% | **All** | 0.43 | 0.98 | **1.76** | 5.6 ms late |
| 5% | 1 to 4 | 0.28 | 0.79 | 1.39 | 5.9 ms late |
| 5% | **All** | 0.25 | 0.61 | **1.31** | Valid |

Changes 1 to 4 were not run apart, but they act on different streams. Transfers that needed a new circuit went from 3.5 s to 1.0 to 1.4 at the median (1 and 3), and those with a standby from 1.5 s to 1.0 to 1.1 at p90 (2).
Chat that needed a new circuit went from 2.2 s to 1.2 to 1.5 at p90 (3 and 4). The wider form of 5 showed no gain in its invalid run, and would move more streams at each pause of a relay.

In `provider-outage`, in virtual time, the longest such stall was 3.0, 3.3 and 3.7 s before, and 0.66 to 1.01 s in six runs afterwards, three of them without change 6. Goodput recovered within 3.5 s in each.
The first 44 s of `failover` had an excess p99 of 239 and 240 ms, as before, and longest gaps of 403 and 592 ms.

## What stands in the way

With 20% cut off, 1.4 to 2.2% of the streams still exceed 1.5 s:

- **All three middles have failed.** The path draws new ones only after its handshakes are overdue, which takes 0.8 to 1.3 s. These streams stall for 1.8 to 2.5 s.
- **The answer was lost.** The stall notice takes up to 0.85 s, and the whole stall 2.0 to 2.7 s. One stream first moved after 2.3 s although its request had been sent at the fault; we did not find why.
- **An upload times no probes**, and the far end's request cannot reach it over a failed standby. It waits for the teardown.

[Silent relays](silent-relays.md) continues with these.

## Not built

| Option | Why not |
|---|---|
| A second standby | It covers two of the three kinds of double failure, and no triple one. Those alone are 5% of the streams that the fault hits. Every stream would pay a circuit and its heartbeats for it |
| A shorter timeout for the racing handshakes | Two overdue middles make the path draw new ones. An exit can start the race and delay its own handshake, so with a short timeout it could have distant middles replaced |
| Repair idle streams when the notices' probes time out on both circuits | A pause of an exit looks the same, and would start four builds for each of its idle streams |
| Extend a spare circuit to the stream's exit, in one round trip | The exit could provoke that, and would see a middle from outside the path |
