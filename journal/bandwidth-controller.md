# One downlink controller per node, and limits that rise again

All figures are from virtual time on Linux 6.12, with one value for each seed. The bugs are in `bugs/n-several-workers.md`.

## Results that depended on the worker count

Each worker repeated the division of the downlink, kept a fraction of the limit for its own servers, and measured those servers as a source of their own.
On the uplink, it compared only its own links, and named them by its own socket indexes.

| Option | Verdict |
|---|---|
| Repair each rule: a smaller minimum fraction, the input limit divided by the worker count | Not built. Every later rule would need the same care |
| Give each worker a bucket with a share of the servers' rate | Not built. A turn may overdraw its bucket by 5 ms of the line, so 16 buckets can queue 80 ms. A worker with a small share also makes its requests wait on an idle line |
| Move every link's meter into the controller | Not built. It takes a lock for each cell |
| **Workers report, and one controller publishes a budget and the shares. Servers have one meter, one bucket and one request queue** | Chosen |

A worker reports its links' samples every 10 ms and their claims every 50 ms. Whichever worker reports when an update or a division is due runs it.
Turns of different workers are ordered by the `Shard` that already orders bulk writes. The bounds on announcements are the node's, and a worker has them in proportion to its links.

| Change | Scenario | Before | After |
|---|---|---|---|
| Node-wide link identifiers and comparison of delays, alone | `link-identity:four`, added p99 | 88, 123, 180 ms | 0.95, 0.95, 1.00 ms |
| One controller, division and bucket | `exit-workers` with 1, 2, 4 and 16 workers in every daemon, Mbit/s | 16, 6, 6, 16 (0.3.0, only the exit's workers) | 16.4, 16.3, 16.3, 16.2 |
| | The same, excess p99 | Up to 0.7 s added with 16 | 4.4 to 6.0 ms with every count |
| | `input-limit` with two workers | 9.7 Mbit/s (0.3.0) | 4.4 to 4.6, as with one |
| One request queue | `surge` with four workers, longest first byte | 554, 589 ms | 425, 429 ms (one worker: 433, 440) |
| | `wake-all:symmetric-10` with four workers, longest gap | 935, 987 ms | 902, 983 ms (one worker: 901, 985) |

With all three, and workers only in the exit, `exit-workers` has an excess p99 of 4.8 to 6.3 ms and 16.3 to 16.5 Mbit/s with each count.

Before the shared request queue, 16 workers in every daemon still had first bytes after 1.1 to 1.2 s and an idle p99 of 79 to 87 ms there.
The final build has 0.54 s and 55 to 65 ms, and one worker 0.45 s and the same idle p99.

We never isolated why two workers stayed at the initial limit. By reading, each subtracted the other's share from a limit that grows only while 85% of it is used.

**What is left.** Two results still depend on the worker count, and their causes are not isolated:

- With 16 workers in every daemon, the longest gap of `home-relay` is 0.90 s, and with four 0.46 s (one run each).
- `slow-clients` misses P3 in five runs of five with 16 workers (56 to 236 ms), and with one worker in two of six. None of those five had a failed stream.

Each arrival from a server takes up to three short locks that all workers share. Their cost was not measured, since the machine was too busy for runs above 100 Mbit/s.
If it shows at 10 Gbit/s, a worker can lease tokens for a whole tick and batch its meter's input. A worker releases its own newest request, so the order of requests among workers is not exact.

## Limits that could only fall

[Later work](rising-limits.md) extends this to the limits of single sources.

A dip of an exit's downlink to a tenth for 5 s left its downloads at 0.6 of 12 Mbit/s for good (`exit-downlink-dip`). There were three separate causes.

1. **The probe rose only while the input was within 6% of the limit**, but servers leave up to 10% of it unused beside chat. The probe now also rises while turns wait for the bucket
   for most of the time. That asks the budget whether it is the constraint, instead of inferring it from the input, so it covers any other reserve too.
2. **Two measurements inside the dip agreed, and their queues were long**, which selects a time constant of 6 s. A trace showed the limit creeping from 171 to 216 kB/s in 21 s.
   Slow probes are meant for a line whose rate is settled. The estimator now keeps its peak rate of the last 15 to 30 s, and probes quickly while its capacity is below 85% of that.
3. **A source's own limit advanced only with a sample**, and a low limit yields few. It now advances at each report, for servers and for links.

| Variant (all but the first have 3) | Recovered after, s | Mbit/s |
|---|---|---|
| None of the three | Never, never | 0.60, 0.53 |
| A tolerance that grows to 15% within 6 s of a measurement, instead of 1 | 26.5, never | 4.8, 1.6 |
| 1 | 18, 18 | 9.2, 8.8 |
| 2 | Never, in four runs | 0.57 to 0.63 |
| **1 and 2** | 0.5, 0.5, 0.5, 1 | 10.4 to 11.9 |
| 1 and 2, and short queues end no probe in a dip | 0, 0.5, 1, 0 | 10.8 to 11.4 |

The tolerance was a prototype's fix. It recovered in 1 to 6 s in seven runs on 0.3.0, before the servers' windows were replaced. The last rule gained nothing, and the run of 2 alone included it.
Those recovery times are flattered, because the dip began 5 s after the downloads, whose start lowers the earlier goodput. The scenario now has 10 s before its dip, and recovers in 1.0, 1.0 and 1.6 s.

`exit-delay-spike` had stayed at 0.1 to 0.4 Mbit/s for 50 s in seven of nine runs of 0.3.0. With the new windows it no longer did, even without 3: four runs recovered in 1.5, 1.5, 2 and 9 s.
With 3, nine runs took 1.1 to 4.5 s. The unit tests show that a limit without samples never rose before.

The same dip at a client recovered in 1 to 3.5 s with or without 1 and 3. At a middle relay it took 1 to 10 s before 2, and 1.5 to 5 s with it.

A dip that outlasts the remembered peak is a settled rate. After it the next probe can take 20 s, as in the trace above.

**A rare stall remains untraced.** In one run of 22 and one of 20, on two builds, `exit-delay-spike` stayed flat at about half to 60% of its line for 12 s after the spike. In the second, no pacer and no node-wide limit was the constraint.
The suspect is the middle's limit for that one link, which was not logged: by reading, a limit of which 85 to 94% is used neither rises nor expires. A later build that logged it had at least 2.85 Mbit/s in all 90 runs, so we changed nothing.

### Cost on slow lines

Chat's excess p99 in ms, and the total Mbit/s. One worker. The machine allowed only one or two seeds of the first five.

| Scenario | Before | One controller | And rising limits |
|---|---|---|---|
| `symmetric-10` | 20.2; 6.9 | 21.3, 22.9; 6.9, 7.0 | 18.0; 6.9 |
| `many-links` | 12.7, 17.2; 8.6, 8.9 | 11.6, 12.2; 8.6, 8.7 | 12.6; 8.8 |
| `home-relay` | 8.2, 7.8; 5.9, 5.9 | 8.6, 7.8; 5.9, 5.9 | 9.4, 7.2; 5.9, 5.9 |
| `slow-client` | 20.2; 41.7 | 24.3; 41.7 | 22.8; 41.7 |
| `exit-downlink` | 25.5, 25.3; 14.0, 14.3 | 25.7, 27.9; 13.8, 14.3 | 32.8, 27.0; 14.4, 14.1 |

Three further seeds with 20 s of load, before and after both changes:

| Scenario | Excess p99, ms | Mbit/s |
|---|---|---|
| `exit-downlink` | 28.6, 24.7, 26.1 to 23.4, 25.7, 25.7 | 14.6-14.8 to 13.8-14.8 |
| `symmetric-slow-exit` | 14.4, 20.8, 21.6 to 15.4, 25.9, 24.4 | 6.9-7.1 to 6.8-7.2 |

A slow exit probably pays 1 to 5 ms, as it did with the prototype: beside chat, it now probes its line, and each probe ends in a short queue. We accept that for a limit that can rise.

## A queue that outlasted the limit's fall

An independent test lowered an exit's downlink from 10 to 1 Mbit/s, with a FIFO of 140 kB, under eight downloads and three chats. Chat had waited 0.55 s for 2 s. After the day's changes it waited 1 s for 8 s or more.
`exit-downlink-dip` requires only goodput, so it passed.

We first suspected the classifier: servers that seem to bypass the queue would raise the limit. A trace refuted that. No report was ever in doubt, and the limit fell to 70 kB/s within 0.6 s. But the input stayed at the line's 125 kB/s.

1. **[Restorations](window-restoration.md) sustained the queue.** Behind over 0.25 s of queue, every server looks silent after its turn, and gets 18 kB without a lease. A restoration now also waits for twice the recent shared delay.
   Peers report that delay, so the deferral ends after 3 s. We did not use the servers' own delay, since one slow server raises it. The price is that a reply which is pushed during the deferral meets a narrow window.
2. **Links' input was hardly charged on a slow line.** Input without a lease was charged only up to a debt of 50 ms, which one turn exceeds at 70 kB/s. Links took half of the limit, which cancelled the drain. The bound now excludes the latest turn.
   This is older, but an exit without the privilege now has turns of 18 kB.

| Build | Seconds until chat stays below 0.3 s, in real time: with the privilege | Without | Runs in virtual time in which streams opened 3 s into the dip have a median of over 3 s: with | Without |
|---|---|---|---|---|
| Before restorations and the classifier | Not run | 2, 2 | Not run | 1 of 4 |
| With them | 9, over 10 | 8 to over 10 in six dips | 4 of 4 | 4 of 4 |
| Fix 1 | 2, 2 | Over 10, 5, 4, 4 | 1 of 4 | 2 of 4 |
| **Fixes 1 and 2** | Not run | 7, 4 | 0 of 4 | 1 of 3 |

So few runs do not prove the gain of fix 2; its unit test shows the mechanism. With fix 1 alone and the privilege, the longest gap fell from 1.4-4.6 s to 0.48-0.66 s (four seeds; 0.47-0.56 s before restorations).

**What is left.** Without the privilege, the queue still drains more slowly than it did, with chat at up to 0.8 s. In a trace, a stream whose `rcv_ssthresh` was low kept a window of 15 kB throughout, because retained bytes cannot narrow that. Each such stream holds 0.12 s of this line.
The runs with a median of seconds are not traced.

**`distant-links` is open too.** Its excess p99 rose from 82-106 ms to 123-158 ms when relays began to [test their lines](capacity-test.md). After these fixes it was 91, 118 and 130 ms, and P3's added p99 was 84 to 121 ms. The cause is not traced.
The rare stall of `exit-delay-spike`, described above, also remains open. The three runs after these fixes, too few to show it, carried 3.2 Mbit/s.

## The default of `worker_threads`

| Option | Verdict |
|---|---|
| One worker for each core | Rejected. With 16 workers, 15 of 16 cells cross threads, and a home relay would pay for that |
| Start all threads, and give links to as many as the rate needs | Not built. Idle workers still have timers and buffers, and links never move |
| **One worker for each 1.1 Gbit/s of the saved rates, chosen at the start** | Chosen. A relay of up to 1 Gbit/s is unchanged |

A first start has no saved rates, and so one worker, or [two at an exit](busy-exit.md#a-second-worker-from-the-first-start). A relay's own test reads at most 1.25 Gbit/s, so a faster line gets two workers at its second start, and more only after a higher rate has been saved.
