# Estimates after a line has changed

All runs are in virtual time on Linux 6.12. We logged the uplink's controller five times a second. "Model" is `tests/uplink`.

## A rate above a line with fq_codel or CAKE

**Problem.** In `slowed-guard:fq_codel` the line falls from 1,500 to 250 kB/s. In our trace the rate then stayed at 660 for 12 s, the guard admitted 150 more downloads, and live circuits were torn down.
An exit behind CAKE in seed 81002 of `random-fault` kept 275 to 320 on a line of 250, without any fault.

The throughput was 250 all the time. Three things hid that:

- TCP's windows were the limit, so the delays of 15 to 60 ms fitted no line. They counted as noise, which raised the bar for the next measurement.
- A measurement by loss falls by at most half. The loss therefore outlasted the decrease, and the filter took it for the path's own.
- Between two such measurements the rate returned to the old estimate within a second.

**Decision.** After 0.7 s with loss, over 10 ms of mean delay and waiting writes, a *trial* sends 80% of the throughput. If that removes 60% of the delay, the throughput is the estimate. Otherwise the rate returns, and the next trial waits for 1 to 60 s.
A lossy path with jitter has the same symptoms, and only sending less tells them apart.

| Variant | Runs of `slowed-guard:fq_codel` with false teardowns | Longest gap of the early downloads, s |
|---|--:|---|
| Before | 1 of 2 | 5.8, 1.5 |
| Trials only while the throughput is below 90% of the rate | 0 of 4 | 0.9 to 1.1. The estimate was 126 to 242, and reached the line after up to 4 s |
| No drain in the interval, and the result counts as a single measurement | 1 of 3 | 1.2, 1.3, 3.6 |
| Also at the full rate, and urgent writes obey a trial | 0 of 6 | 0.9 to 1.3 |
| **That, only if several links share the delay** | 0 of 6 | 1.0 to 1.5 |

In the failed run of the third row, the ramp went from 253 to 422 through its own noise, while the pacer still was the limit. Four trials then failed, because the progress floor kept the earlier rate.
The fourth row broke `many-links:fq_codel`. An exit's only link filled the middle's downlink, the middle announced a rate during the trial, and the exit took 286 kB/s for its line of at least 100 MB/s.
The remaining gap comes in the first second, when the line drops the windows that were in flight.

A [similar fix](bugs/n-slowed-relay-keeps-estimate.md) was once undone, because slow clients lowered a guard's estimate. A trial needs loss too, and gets no sample of a link that the classifier has found to have its own queue.
`slow-clients`, `link-identity`, `greedy-flow`, `impaired-links:wifi` and `lossy-typing` had no trial, in one run each.

Not built: lowering the rate to the throughput without a trial. Loss and jitter would then hold a light relay at its own traffic.

## An estimate that stayed low

**Problem.** In seed 81001 an exit's line of 625 kB/s was halved for 1.4 s, and its estimate stayed at 275 for the remaining 14 s, with 250 used. In 81033 a middle kept 215 of 500.
The ramp is weighted by the fourth power of the share of writes that wait, so bursts hardly raise it. Pulses would, but they ran only before the estimate had settled.

**Decision.** The controller remembers its highest settled estimate for 30 to 60 s. Below 80% of it, 1.5 s without a queue or a full pacer start pulses, until they find a queue or reach that rate.
A pulse's queue is bounded in advance, and admission relies only on what it proves.

| Option | Verdict |
|---|---|
| Raise the rate in a dip without load, as the downlink does | Not built. On a line that stays slow, the next load would meet the old rate |
| Pulses whenever no queue has shown | Not built. Every tested relay would start its first load with pulses, which overestimate a line behind fq_codel |
| The peak includes what acknowledged bytes have proved | A shaper's burst inflates that. In the model, a steady line then had 27 to 30 ms of queue in three of nine seeds, against 3 |
| **The peak of settled estimates** | All tests of the model pass |

The gain is shown only in the model. On real daemons, a change to [home routes](home-routes.md#sessions-that-stayed-on-a-shorter-route) had already made both seeds recover.
A line that was never measured before its dip has no peak.

## Urgent writes after a fall

Low-rate cells and the floor keep 90% of the earlier estimate for 1 to 2 s, in case the queue is at a few peers. If the line has really slowed, that moves their backlog into its FIFO, where refusals and heartbeats wait too.
The allowance now ends when every write of the last 0.2 to 0.4 s has waited for over 40 ms, since no link then bypasses the queue.

In `gradual-chat:slowed`, that cut the refusals' p99 from 276 to 47 ms and chat's median from 349 to 240 ms on one seed. Two other seeds ran identically.
We had expected it to explain the seed with a median of 1.1 s. There the FIFO stayed below 17 ms, and the middle had admitted more chats than its line carries.
A later build had 240 ms and a median of 1.1 s on the first seed, so that gain is not established.

### A relay that stayed at its own chat

`greedy-flow-first` then had two runs of eight in which chat took 1.5 and 2.8 s, and the old build none of six. We blamed that rule, but without it one run of six took 5.2 s.
Another program's queue had passed for a line of 300 kB/s, which the relay's chat nearly filled. A competitor is detected only when a drain ends and the delay remains, and no drain ended, because chat kept 90% of the rate.

While every link is delayed, urgent writes now obey a drain too. If the queue is the relay's own, they only wait in the scheduler instead of the FIFO. If not, a drain costs them about as long again as that queue.

| `greedy-flow-first`, 12 s of load | Chat's added p99, ms | Downloads, Mbit/s |
|---|---|---|
| The old build, six seeds | 267 to 463 | 4.5 to 11.9 |
| Without the rule on delayed links, six seeds | 268 to 431, and 5,212 | 0.3 to 8.5 |
| **Urgent writes obey the drain**, the same six | 269 to 381 | 2.4 to 10.8 |

All of them miss the scenario's 17.5 Mbit/s in so short a run. `transient-faults:delay200` added 5.8 s to chat during its fault in one run, against 7.9 and 1.7 s with the old build.

## The overdraft

Urgent writes could run 16 KiB ahead of any rate, which is 66 ms at 2 Mbit/s. A prototype's limit of 4 ms had been inconclusive on `slowed-guard` (a p99 of 102, 65 and 17 ms).
`light-load:bursts` shows the harm directly: three sessions receive 15 kB a second each, which is low-rate, through an exit of 2 Mbit/s.

| Overdraft | `light-load:bursts`, chat's added p99, ms | `slowed-guard`, refusals' p99, ms | Its longest gap, ms |
|---|---|---|---|
| 16 KiB | 72, 92, 56 | 67, 46, 81 | 755, 699, 738 |
| About 13 ms, and at least 3,000 bytes | 29, 33, 33 | 45, 27, 11 | 678, 579, 533 |

From 10 Mbit/s on, nothing changes. A node without a measurement or `bandwidth_rate` keeps 16 KiB: its rate of 4 Mbit/s is a guess, and a client on a fast line would otherwise pace a message that needs no pacing.

A later trial of 5 ms instead of 13, for the first flights of a slow exit, changed nothing in `symmetric-10` (17.1 and 15.8 ms against 16.7 and 14.6), `home-relay` or `light-load:bursts`. We kept 13.

## The downlink's limit

[Two cases remained](rising-limits.md#what-remains) in which the node's limit stayed low, both because it knew only the traffic of the last 15 to 30 s.
It now also remembers the highest tested or measured rate, for 10 to 20 minutes. A half-used limit rises slowly to 90% of that, and far below it no probe's time constant exceeds 2 s.

Not built: a longer window for the peak of traffic. A line that stays slow would be probed quickly for as long, and each probe costs a lost packet behind CAKE.
Both rules have only unit tests; the recorded seed gives another run on today's code.

## A cold start under a varying delay

In the model, three of nine seeds stayed at 8% of the line. A rise of the foreign delay looked like a pulse's queue on top of another sender's, which ends the pulses, and the ramp then waited for the delay to end.

| Pulses continue beside another queue | Result |
|---|---|
| After any higher measurement | The test passes, but ten senders overflow their FIFO |
| **After the first measurement** | All tests of the model pass |

## Not fixed

- **An exit whose downlink falls tenfold** (`unprivileged-exit:dip`). Our guess was a slow estimator. But the limit was at 111 kB/s, on a line of 125, after 0.4 s, and the FIFO still dropped 1,300 packets in 3 s.
  The leases of those 0.4 s are over 2 s of the slow line, and 250 servers retransmit them. The full FIFO also gives no usable samples, so the limit crept to 227. Only a bound on the bytes that are granted and not delivered would help.
- **A second sender on one line** and **a policer on the uplink** were not attempted again. `policer:middle-uplink` added 36 ms in one run, before and after these changes.
- **The first load behind fq_codel** did not show in five runs of `many-clients` without a warm-up, which added 12 to 31 ms. Two of them were identical with and without these changes, so we claim no fix.
