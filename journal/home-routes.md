# Returning transfers to their routes

## Problem

After a guard and a middle of `transient-faults` restarted, goodput stayed at 2.4 Mbit/s instead of 4.3 until the end of the run. All six downloads had moved to the other guard and middle, and nothing moved them again.
A pause of 4 s did the same (4.0 to 2.4).

## Options

1. **Move to a faster route.** The client would have to try routes, and a hostile exit could steer it by throttling. Not built.
2. **Move to the standby with a probability of one half.** That is even only with two guards and two middles. After the outage of a third of a large network, nearly all displaced transfers should go back. Not built.
3. **Return to the first route.** That restores the earlier spread exactly, needs no measurement, and shows the client to no further relay.

The third is built. A group remembers the route on which its streams started. The client builds that route as an ordinary circuit, so a full relay refuses it, and moves only when it is finished. Only long transfers return, since a move gains a chat nothing.

## When to return

The first version returned 1 to 3 s after *any* move, and doubled that delay for each return that did not last. Virtual time on Linux 6.12, one run each:

| Scenario | Without | Returning after any move |
|---|---|---|
| `transient-faults:restart`, Mbit/s before and after | 4.3, 2.4 | 5.0, 4.6 |
| `transient-faults:pause` | 4.0, 2.4 | 5.1, 4.8 |
| `provider-outage`, goodput recovered after | Never (6.4, 5.0) | 2.5 s; 3.5 s |
| First 44 s of `failover`: downloads, Mbit/s | 15.9 | 19.8 |
| The same: longest gap, ms | 378 | **871** |

A transfer that has just moved tolerates a gap of 1.2 s, and needs about 3 s to lower that. The gap of 871 ms came with a cut of 0.5 s, five seconds after a pause of 0.5 s, which fits a download that had just returned.
A transfer that left a degraded relay would also go back, and by reading stay there, since the progress floor prevents a stall.

So a transfer returns only if a circuit over its route was **torn down, or had a hop that shut down**. That needs no doubling, and costs the fourth row's gain: faults of under 2.75 s still leave downloads where they moved.
Carrying the tolerated gap over to the new circuit would allow both. For uploads the far end holds that value, so it needs a protocol extension.

With that rule, goodput in `transient-faults` was back at 90% after these times, in one run each:

| Case | s |
|---|--:|
| `restart`, `pause`, `tenth` | 6.5, 5.5, 3.5 |
| `loss5`, `loss20` | 3.0, 4.5 |
| `delay200`, `delay500`, `delay2000` | 2.5, 5.5, 9.5 |
| `partition` | It stayed at 85 to 92% for the remaining 12 s |
| `delay1000` | It was at 72% after 10 s, and at 100% after 16 s, in the last sample |
| `crowd` | 6.5 in one run; another stayed at 64% |

Chat's p99 was back within 10 ms of its earlier value, and stayed there, only after `restart`, `delay200` and `loss5`. Each of its windows has under 100 exchanges, and the cause was not traced.

After `crowd`, the guards still refused a new user 17 s later, in both runs. In the one examined, the crowd's 40 clients held 143 circuits, and asked for more about once a second each.
