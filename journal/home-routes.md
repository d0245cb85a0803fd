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

So in the second version, a transfer returned only if a circuit over its route was **torn down, or had a hop that shut down**. That needs no doubling, and costs the fourth row's gain: faults of under 2.75 s still leave downloads where they moved.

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

## Returning after a stall

Faults too short for a teardown are the common ones. On random networks with one transient fault, six of the eight runs of 32 that did not recover had transfers that stayed off their first route.
So a transfer now also returns after a stall. Each of the first version's problems has its own answer:

| Problem | Change |
|---|---|
| The tolerated gap starts at 1.2 s again | The receiver carries it over, if the previous circuit still delivered and the new one has carried bulk before. I had thought that uploads need a protocol extension, but a far end sees both conditions itself |
| A return uses up the moves, so the next stall waited over 1 s in the pool's model | A return needs a full budget, which leaves one move |
| The route keeps stalling | A stall within 10 s of a return continues the previous outage, so the attempts become rare |
| The relay has become slow | A stall lasts until the old circuit's queue has drained. After one of over 4 s, the transfer stays away |

With the first change alone, `failover` still had a gap of 778 ms. A download moves only to a standby that has just answered, and answers did not count for 2 s after a circuit's last bulk cell.
So for 2 s after a return, the download had no usable standby. They count now, unless stale cells remain.

In the first 24 s of `failover`, the longest gaps were then 517 and 569 ms. Both were transfers that had returned 1.1 s before the next fault, with the gaps of a crowded route. That misses the scenario's target of 500 ms,
which earlier versions also missed in single runs, with 567 and 605 ms. The whole scenario carried 26.0 Mbit/s in one run.

## A fault soon after a return

Those misses were a regression. Logging each stall showed that a transfer which had not moved declared it 260 ms after its last cell, with a mean gap of 12 to 25 ms. One that had returned within 2.5 s took up to 499 ms, for two reasons:

- The carried mean was 25 to 183 ms. It came from the congested route, and still held a part of the initial 800 ms. This was our first guess, but it decays within 2 s, and explained only 6 ms of the worst case's mean.
- In that case, an upload got three cells 250 ms apart just after its return, which is a relay's progress floor, and its mean rose to 111 ms. Other transfers returned at that time. We suspect that relays prefer their idle circuits, but did not trace the scheduler.

A returning transfer now starts with the circuit's own mean from before the stall, if that is lower. For 4 s, the mean cannot exceed that value or 60 ms, whichever is higher. The two changes were not measured separately.

Longest gap at a fault in `failover`, in ms, in virtual time on Linux 6.12:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Before any return was built (`b3427b1`), first 24 s | 492 | **572** | 396 | 447 | 405 | 378 |
| With returns, first 14 s | 367 | 395 | 467 | **570** | 417 | **534** |
| With the limit, first 14 s | 367 | 420 | 393 | 416 | 385 | 437 |
| With returns, first 24 s | | | | 461 | **743** | **550** |
| With the limit, first 24 s | 412 | 481 | **910** | 467 | **1,205** | 488 |

So the limit removes the misses at the second fault, but the longer runs still have worse outliers than before any return was built. Both followed a return by about a second:

- **910 ms:** an upload did not move during a one-way cut of 0.5 s. Not traced. It may have started at 1.2 s, as it does if its previous circuit was late at the moment of the return.
- **1,205 ms:** a download's working circuit was declared stalled 155 ms after its last cell, and the download moved at once to a standby whose middle was apparently paused. The gap timer cannot fire before 260 ms, so the limit did not declare it.
  A far end's move request fits, since it skips the standby's verification. Not confirmed.

The added p99 was 239 to 253 ms in all rows.
In 14 s, goodput was 23.8 to 25.6 Mbit/s without the limit, and 24.5 to 25.6 with it. Seeds 22, 26, 28 and 31 of `random-fault` still recovered, in 4.1, 5.5, 2.0 and 8.0 s.

Not built: ignoring gaps at the progress floor on every circuit. A flow that stays at the floor would then be 10 ms from a false stall. A return to a newly built circuit still starts at 1.2 s.

## A middle that the path has replaced

One run of `provider-outage` stayed at 87% of its goodput, and one of the returned middles at 16% of its line instead of 60%. A path replaces a middle once two of its three are down, and a return could select only the path's present middles.
The pool's simulation reproduced that, though the run had no log to confirm it. A return may now use its route's middle as long as that is listed and not excluded. It knows the guard and exit already.

Afterwards, one seed recovered in 1 s. In the other, all relays were in use again, but some only after 8 s, and goodput ended at 5.3 to 5.7 Mbit/s after about 6.1. That still misses the target, and was not traced.
The first seed also had refusals of 33 ms at p99, not traced either.

## Sessions

We had reasoned that a move gains a chat nothing. In [random networks](random-faults.md) it does: after the near guard of seed 17 was cut off for 7 s, the chats stayed on the distant one, and their median went from 144 to 231 ms for good.
A former primary takes its streams back if it is shorter, but a teardown leaves none. So the group remembers its first route's round trip, and any stream returns if its present route is over 5 ms longer.
Returning every stream would double the moves after an outage for no gain. A relay that delays a stream can send it only back to where it started. This change was not measured alone.

## A return into a route that has just failed

We traced every move in nine runs of the first 20 to 24 s of `failover`. Four had a gap over 900 ms, with three causes:

| Gap, ms | Sequence | Change |
|---|---|---|
| 959, 1,904 | The home route failed 110 and 160 ms *before* the return. The far end never got the request, and kept sending on the previous circuit. The client discarded that data, so that circuit counted as stalled until the stream's window was used up | Until a voluntary move is confirmed, the stream takes its previous circuit's data. An overdue return is then reversed like any other move, which deletes its exemption |
| 1,464 | A false stall 0.55 s after the return took the second of two moves. The real fault, 0.4 s later, found none left | A return is not charged to the limit. It needs a full budget and a stall before it, so it stays bounded |
| 1,018 | A transfer left its working home route for a standby that was cut off | A circuit with streams keeps its tolerated gap during a comparison |

The third cause is the stall after 155 ms that an earlier section leaves unconfirmed, and probably the false stall of the second row too. We had blamed a move request, and then the progress floor, but a higher minimum gap after a return left a gap of 1,036 ms.
A log of every stall showed the cause. The former primary still named the home circuit as its standby. When it stalled, it asked for a comparison, which makes a circuit forget its bulk input.
The next gap of a probe timeout was then a stall, and needed no verified standby.

Longest gaps in ms, in virtual time on Linux 6.12. The second row is a harder variant, which cuts a guard every 4 s, so that each cut meets the returns from the previous one:

| | Before | The first two changes | All three |
|---|---|---|---|
| First 20 to 24 s of `failover` | 398, 423, 508, 537, 598, 959, 1,018, 1,464, 1,904 | 451, 457, 499, 537, 797, 1,036 (with that higher minimum) | 414, 456, 525, 583, 745, 963 |
| The harder variant | | 568, 749, 880, 1,035 | 451, 553, 577 |

A transfer now also keeps its tolerated gap when it returns to a rebuilt circuit, where it started at 1.2 s. What makes a move a return is the circuit that it leaves: one of its own, that still delivers.

Taking the previous circuit's data has a cost. The far end repeats it, about a round trip's worth, and the application sees nothing new meanwhile. It never has fewer bytes than before, but one gap reached 797 ms on a home route that was briefly at the progress floor.

The target of 500 ms is still missed. In the run with 963 ms, a download had returned 0.8 s before a cut of 0.5 s, and stayed on the cut route.
We suspect that its former circuit was still delivering stale cells, which makes it no usable standby, but that run had no log to confirm it. The run with 745 ms was not traced.
Only a return that leaves no stale cells would close that window: the far end would have to continue where the old circuit ends, and the client to reorder the two.

Not built:

- **Probing the home route just before the return.** It leaves the same gap for any fault within the following round trip.
- **Holding that data back, and dropping it at the confirmation.** It has neither cost, but needs a second receive buffer, outside the memory limit.

## A return over a long route

The only gap over 1 s in a [run of 640 relays](network-time.md) was a return. An Asian client took 120 kB from its old circuit until the confirmation, and the exit repeated all of it over a new TCP connection. Slow start needed 1.18 s for that.

Our first idea was to acknowledge at the confirmation, since the far end then skips ahead. It would not help, by reading: the exit's hop credit lets all 120 kB reach the guard's queue before that acknowledgement arrives.
So the resume point of a voluntary move now grants only 4 KiB, and the acknowledgement carries the rest. The gap is one round trip, and the protocol is unchanged.

| `distant-return`, seeds 1 to 4, round trip 0.3 s | Longest gap outside the fault, ms | Mbit/s |
|---|---|---|
| Full credit | 826 to 895 | 16.3 to 17.3 |
| 4 KiB until the confirmation | 301 to 308 | 16.4 to 17.4 |

Uploads are unchanged: they already send at most 4 KiB before a confirmation, which states the far end's offset.

## Three returns that never happened, or cost seconds

We logged every move, with both circuits and the state of the home route.

| Symptom | Cause | Change |
|---|---|---|
| In seed 4035 of `random-fault`, five transfers left a restarted guard for good | The authority had unlisted the guard 0.3 s before its restart, and that list reached the clients just after their return. Leaving an *obsolete* circuit counted as no failure, so the home route stayed intact without its streams. We had suspected a long stall, and then a refused activation | Any obsolete circuit fails its route. That replaces the rule for a shutdown, and covers refused activations. The seed then recovered in 3.5 s |
| In seed 6024, one transfer returned six times, and went back after 101 ms each time | A circuit that has carried only bulk has no round-trip sample. With two such circuits, the move's deadline was its margin alone, on a route of over 200 ms | An unmeasured circuit uses the duration of its build, which is about two round trips. The test of a reversed return had relied on those 100 ms, and now states a round trip |
| A gap of 1.95 s in `failover`, where a download moved to the paused relay | Not reproduced. By reading, a return was voluntary only while the old circuit's input was timely. One of 139 logged returns met a late cell, and so discarded the old circuit's data. A return into a failed route then cannot be reversed | A move is voluntary unless the old circuit has stalled. A unit test shows the window: 1,832 bytes after a pause of 0.7 s |

### The gaps that remain

A cheaper variant of `failover` has relays of 6 Mbit/s and seven transfers. It pauses or cuts a guard every 4 to 5 s, so that each fault meets the previous one's returns.
Before these changes, 6 of 87 gaps over 300 ms exceeded 500 ms, in three runs. After them, 14 of 135 did, in four runs, so they gained nothing there.

| Gap, ms | Where the time went |
|---|---|
| About 390, the usual one | 105 of tolerated gap, 155 for the probe's timeout, and 110 to 130 for the move. The path's round trip is 80 |
| 509 to 626, five times | A crowded route had raised the tolerated gap to 175 to 370 ms |
| 1,374, once | The fault came 0.5 s after a return. The former circuit delivered stale cells for 1.3 s at its crowded rate, and was no usable standby |

The first 20 s of `failover` itself had no gap over 410 ms in three runs, before these changes too.

In two further gaps, of 921 and 1,180 ms, the standby had drained 303 and 201 ms before the move. The transfer waited for the next of its probes, which are 250 ms apart, and for the answer.
The receipt behind the last stale cell now counts as that answer. The longest gaps of four runs were then 668, 562, 590 and 533 ms, after 921, 633, 1,180 and 547, and 12 of 132 exceeded 500 ms.
That build also had [a third circuit for an overdue transfer](correlated-failures.md), and we did not measure the two apart. **The target of 500 ms is still missed**, mostly on crowded routes.

Not built:

- **Taking all of the old circuit's data after the confirmation too.** The gap then moves to the new circuit, whenever that is the slower one.
- **A lower limit on the tolerated gap.** Slow lines already have false stalls without any fault.

## Sessions that stayed on a shorter route

In 38 new seeds of `random-fault` on a release build, 10 networks did not recover. We listed every stream's routes from the histories. In nearly all of them, the start of the load had moved sessions by false stalls, and those that met a shorter route
had stayed there. The fault then sent them to their standby, which was their home route, and nothing sent them back. Their traffic also crossed other relays than before, which explained several losses of goodput that we had blamed on the estimators.

A recovery needs a placement that does not depend on past faults. There are two. Virtual time on Linux 6.12, one run each; the table has chat's median / p99 in ms, before the fault and from 10 s after it:

| Seed | Old | The shortest route becomes the home route | **Sessions also leave a shorter route** |
|---|---|---|---|
| 81001 | 99 / 127, 99 / 148 | 98 / 121, 97 / 116 | 106 / 166, 108 / 163 |
| 81006 | 120 / 201, 117 / 222 | 120 / 206, 110 / 201 | 193 / 307, 189 / 305 |
| 81010 | 144 / 164, 153 / 214 | 146 / 210, 140 / 157 | 162 / 262, 201 / 233 |
| 81016 | 98 / 120, 99 / 166 | 98 / 111, 98 / 116 | 101 / 178, 125 / 174 |
| 81031 | 27 / 53, 26 / 47 | 29 / 140, 28 / 46 | 32 / 165, 27 / 129 |
| 81036 | 170 / 220, 185 / 256 | 148 / 267, 185 / 220 | 191 / 271, 190 / 266 |
| Recovered | 0 of 6 | 6 of 6 | 6 of 6, and 3 of the 4 other failed seeds |

The seeds were chosen because they had failed, and any change gives other runs, so the last row overstates both gains.

**The first remedy is faster, and we chose the second.** A standby has the other guard, so the first lets latency select the guard for good: an exit that provokes one stall would pin the session to the nearer one. The old code did that too, until the next fault.
The second recovers by giving that accidental gain up: a session has the round trip that it had on an idle network, and only [its middle](fastest-middle.md) is chosen by latency. It costs one more move for each stall that has led to a shorter route.
The commit "Make a session's shortest route its home route" has the first.

A session whose round trip is unchanged still stays, which saves the moves of all networks with equal delays. One that has left a slow circuit returns once that is timely again.

## A transfer that had left a slow route for good

In seed 81033 the lines were slow for 10 s. One download's old circuit needed over 4 s to drain, so the download never returned, and goodput ended at 72%. In 81031 a crowded start had the same effect, without any fault.
Such a transfer now tries its route after about 120 s, and then after as long as the outage has lasted. That ends the failure, but not within 10 s.

Not built: an early attempt. No probe shows a relay's rate, so each attempt at a relay that is still slow costs the transfer another stall, and P4 comes before goodput.
