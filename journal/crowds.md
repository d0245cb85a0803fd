# Admitting a flash crowd

## Problem

In `transient-faults:crowd`, 840 users arrive within three seconds at two guards of 4 Mbit/s, which admit 139 circuits each. The chats that were already there should not notice.
Their median went from 0.12 s to 0.9 and 1.5 s, their p99 to 5 s, and circuits of live relays were torn down.

Admission had two limits. The count of circuits acts at once, but assumes that they are mostly quiet. The limit on low-rate traffic, 70% of the uplink, knows what they send, but only a second after they have started.
So a burst was admitted up to the count, and each of its circuits then cost about 10 kB in its first second: a build, a standby, a new spare and a first exchange. The guards' downlinks stood at 100% with full FIFOs,
where no scheduler acts, and the resulting moves and probes kept them there.

## What was tried

Virtual time on Linux 6.12, two seeds each. The columns give the admitted chats' round trip during the crowd, whose idle median is 107 ms, and the payload of all flows in Mbit/s, which is 5.1 and 3.9 before the crowd.
The *pace* is the share of a loaded relay's capacity that may start in a second, standbys included. The *limit* is the low-rate share at which it refuses new users.

| Variant | Median, ms | p99, ms | Payload | Users admitted | Median time of the others' errors, s |
|---|--:|--:|--:|--:|--:|
| Before | 881, 1,524 | 4,532, 5,470 | 2.7, 2.3 | 215, 189 | 1.9, 2.1 |
| Pace 10% | 193, 435 | 871, 1,204 | 2.9, 2.7 | 157, 153 | 10.6, 9.7 |
| Pace 5% | 154, 199 | 734, 1,901 | 3.1, 2.5 | 148, 142 | 11.8, 11.6 |
| Pace 10%, limit 50% | 137, 165 | 713, 914 | 3.1, 2.6 | 122, 145 | 3.0, 1.8 |
| Pace 10%, also for spares' first streams | 146, 138 | 497, 284 | 3.4, 2.9 | 138, 137 | 11.6, 10.4 |
| **That, and limit 50%** | 137, 122 | 287, 257 | 3.4, 3.1 | 94, 87 | 3.1, 3.1 |
| That with pace 5% | 129, 127 | 309, 259 | 3.7, 3.3 | 111, 107 | 7.2, 10.3 |
| That with pace 10% and limit 35% | 132, 123 | 323, 255 | 3.6, 3.2 | 78, 72 | 2.2, 1.7 |

- **Spares were a step of their own.** Forty clients started 80 flows on them within 0.2 s, without asking any relay. Pacing those became possible only with [readmission](unused-circuits.md).
- **A pace alone makes users wait.** Its refusal is momentary, so clients repeat it, and the relay hovers just below its limit without ever giving a final answer.
- A limit of 35% refuses a sixth more users for no shorter delay. It would bring the payload closer to its usual value only because a download's byte costs less than half as much of the line as a chat's.

## Wrong first versions

**Pacing only above 40% of use.** In two of three further seeds one guard carried no download, or had not measured its line. It admitted its whole count, and the p99 was 3.9 and 6.6 s.
Relays now [know their rate](uplink-test.md) before they serve, and the pace falls continuously with the uplink's use.

**Momentary refusals for as long as the crowd lasts.** That was a new lasting failure, which [a random network](random-faults.md) found. Its 515 users had short sessions, so the load never reached the limit.
They waited at their clients and were admitted at 8 a second, and a later visitor competed with that queue until the end of the run.

**Final refusals after 2 s, and a pace of 6% divided by the use.** That was the best version for the crowd, and it refused load that fits. Four seeds each, with known rates:

| Version | Median, ms | p99, ms | Payload, % of before | Users admitted | Errors after, s | Cost |
|---|--:|--:|--:|--:|--:|---|
| No final refusals | 128 to 145 | 239 to 714 | 63 to 74 | 84 to 112 | 3.3 to 8.5 | The lasting queue above |
| Final after 2 s (three seeds) | 123 to 128 | 229 to 358 | 71 to 87 | 54 to 72 | 2.6 | 49 of the 1,000 downloads of `typing-1000` failed |
| Final after 4 s | 130 to 136 | 224 to 322 | 67 to 92 | 81 to 100 | 4.6 | The 120 transfers of `home-relay` met refusals, with a p99 of up to 14 ms |
| **That, with 5% divided by the square of the use** | 137 to 215 | 306 to 720 | 60 to 91 | 99 to 135 | 4.6 to 8.2 | A relay that is a quarter used is not protected. In one run a download paused for 2.3 s |

The last row has four other seeds, and three of them a newer rate controller, so its loss is not the pace's alone. A curve with a steeper knee, at about half of the line, might keep both results. We did not try one.

A mass start of downloads looks like a crowd for its first seconds: every new circuit is low-rate for its first 16 KiB, and the first ones fill the line for the others. Only its end tells them apart.

## Decision

Each new user's circuit holds a lease of a second in a pool, so that the rule on [one client's share](admission.md#one-clients-share) applies to it too. One client therefore can neither take all starts of a guard nor appear as a crowd.
Standbys and moves are exempt: they follow admitted streams, and pacing them would slow a failover.

The lower limit applies only during a burst and for 5 s after a crowd. As a permanent limit it would be below one client's [low-rate share](client-shares.md#the-low-rate-class), and would waste a relay that fills gradually.

**P3 and P5 are still missed while the crowd lasts.** Without any crowd, this network's p99 is already 50 ms above its idle median, since one packet takes 3 ms of each line. The crowd's 2,000 refused requests arrive on the guards' downlinks,
where nothing ranks them, and its streams all close in the same instant. We did not run it on faster lines.

## Not built: a client that fills a smaller middle

One client's low-rate circuits can still take 70% of a middle that is smaller than its guard (`greedy-low-rate:fast-guard`), which then refuses others.

| Option | Verdict |
|---|---|
| The full relay asks the guard to demote | Any middle or exit could then ask whether a circuit's client is busy elsewhere |
| The guard reacts to the middle's refusals | It starts with a refused user, and again after each demotion has expired |
| The guard applies the client's share to each next link, by the middle's listed capacity | The best of the three. It needs a meter for each pair of a client and a link, and protects no exit |

None of them stops a deliberate client, which can use many guards. The client [now applies the third itself](bugs/k09-client-fills-small-hop.md), to exits too.

## A paced spare was taken for a full guard

One seed of `used-wake` on Linux 6.1 failed a stream with "every guard refuses new circuits: max_circuits", although the guard had room and no such setting. The seed repeated it on another core and in another directory.

That scenario opens 21 streams a second at a saturated guard, whose pace is 17 to 21, so in a few runs the guard defers some of them. A spare that is not readmitted is torn down without a cause, and the client recorded a lasting one, which ends a request within a second.
It now records a momentary refusal, and the next build returns the real cause.
The same seed then had 51 refusals and no failed stream. Our first unit test passed without the repair, because it needs a second refusal; the present one fails in 53 of 100 runs without it.

## The pace was off at relays that knew only a lower bound

A later rule makes a relay's [first test](capacity-test.md#the-authoritys-line) a mere lower bound when relays start together beside no faster one. Both the pace and the limit on circuits needed a capacity, and a guard that is not the bottleneck never confirms one.
So the guards of `transient-faults:crowd` admitted 420 circuits each in 2 s, standbys included, and chat's median was 4.9 and 7.5 s in two runs. No test noticed it, because CI did not run this scenario.

Admission now uses the known rate, whichever kind it is. A refusal for a lower bound starts the padding test, and stays momentary for the 4 s that this may need.

With that repaired, we changed the model in three ways. Virtual time on Linux 6.12, with the first 17 s of load; the downloads carry about 3.9 Mbit/s without a crowd.

| Variant | Chat's added p99, ms | Downloads, Mbit/s | Cost |
|---|--:|--:|---|
| The old rules, on the lower bound, and leases that expire evenly | 381 | 2.5 | |
| A pace of 3.5%, and a limit of 35% from the burst's first 0.1 s; low-rate traffic counts twice as use | 83 | 3.5 | 32 of the 120 transfers of `home-relay` failed |
| The old pace, and 35% only in a crowd, which its size identifies | 302 | 2.8 | |
| **That, and the pace limits the increase: 2% divided by the cube of the use** | 116, 107 | 3.2, 3.4 | No stream that fits failed in nine other scenarios; `cold-wake` defers 20 opens |
| That with 1.2% and a limit of 25% | 115, 63, 154 | 3.4, 3.9, 2.8 | Within the noise |
| The chosen one, with a crowd only after 4 s | 223, 227 | 2.5, 2.8 | |
| The chosen one, with leases that expire together | 104, 237 | 3.0, 3.1 | |

The last five rows had a fixed pace of 3.5% in a crowd. On a random network of 2 Mbit/s that served a short crowd's spares too slowly, so a crowd now only counts as a full uplink.

- **Size identifies a crowd sooner than time.** 120 downloads and 840 chats fill a line alike in their first 0.4 s, but only the chats cause more refusals than the relay has slots. With one request for each client, that count is reached after about 3.5 s, so the rule is no stricter for them.
- **The queue comes from the step, not from the rate.** Bulk gives way within a second, and a steady 21 starts a second are then harmless. A lower fixed pace would refuse them for good.
- **Leases that expire together refill together**, since 40 clients retry every 0.3 s. Six starts then arrived within 40 ms of each second.

### What remains

| Second of the crowd | Requests at a guard | Longest queue of its downlink, ms | Slowest chat exchange, ms; idle median 107 |
|---|--:|--:|--:|
| Before it | 1 | 4 | 168 |
| First | 296 | 41 | 201 |
| Second to fourth | 150 | 25 | 187 |
| Fifth to tenth | 30 to 110 | 15 | 202 |
| All streams close | 15 | 25 | 170 |

That is the run of the second row, the strictest. Even it misses P3 and P5. The refused requests of the first second alone take a sixth of a guard's downlink, by calculation, before any relay can answer one, and bulk needs a round trip to make room.
Refusals had a p99 of 36 to 82 ms in all of the last variants, and a median below 2 ms.

The whole scenario, on three seeds that no tuning had seen:

| Seed | Added p99, ms | Refusal p99, ms | Payload during the crowd, % of before; downloads alone | Recovered after, s |
|---|--:|--:|--:|--:|
| 51 | 177 | 85 | 94; 69 | 2.9 |
| 52 | 76 | 32 | 79; 64 | 5.1 |
| 53 | 88 | 67 | 82; 64 | 5.2 |

The payload counts each completed exchange at its mean size.

**A crowd at idle relays** (the same scenario without downloads) adds 1.7 s at p99. Counting low-rate traffic twice toward the use gave 1.0 s, but made the downloads of `home-relay` wait for up to 4.5 s, so we did not keep it.

**Not the same kind.** In `slowed-guard:fq_codel`, the rate controller stayed at 698 kB/s on a line of 250, so admission had no true rate to apply any model to. `gradual-chat:slowed` also follows a fall of the line.

## Starts as bytes, and the steps at a crowd's start and end

Figures are from virtual time on Linux 6.12.

### Where the delay was

We recorded every cell at both ends of each link, in one run with 98 admitted users. The table has each hop's delay beyond its minimum, as median / p99 in ms, for the worst half second of each period.

| Period | Client to guard | Middle to guard | Guard to middle | Exit to middle | Guard to client | Cells from the crowd |
|---|--:|--:|--:|--:|--:|--:|
| Before the crowd | 0 / 7 | 1 / 11 | 0 / 4 | 0 / 7 | 1 / 5 | 0 |
| Its first half second | 27 / 49 | 28 / 58 | 4 / 40 | 4 / 23 | 0 / 6 | 94 |
| A group of starts, 4 s later | 59 / 118 | 63 / 94 | 4 / 27 | 6 / 29 | 0 / 4 | 94 |
| Its streams close | 56 / 98 | 53 / 205 | 19 / 60 | 24 / 66 | 3 / 9 | 347 |

Most of it is the FIFO of the guards' downlinks, which an exchange crosses twice. A refusal lost 5 / 41 / 83 ms (median, p90, p99) on the way to the guard, and 0 / 4 / 23 from the decision to the client.
Three things made the steps:

- **Admission oscillated.** At the low-rate limit it refused everybody, and below it admitted 30 to 40 circuits in half a second, before the measured load included the first of them.
- **Closing streams moved.** Their ends queued for 60 ms, which is a stall. One run had 131 moves in the second in which 64 streams closed.
- **A guard with only a lower bound** sent padding, and kept 40 clients retrying for 4 s.

### The model that we tried

A start costs 10 kB. The starts of a second may exceed the previous second's by the unused rate, plus 6% of the line for what bulk yields. That replaces the division by the cube of the use, which had no limit at an idle relay.
In a crowd, the starting circuits count toward the low-rate limit with those bytes. The rate is the controller's present one, and the limit of 70% now applies to spares too.

Two seeds for each row, with 18 s of load, and the crowd in 10 of them. Each row includes the previous bold ones. The idle median is 107 ms.

| Variant | Added p99, ms | Slowest exchange as the streams close, ms | Payload, % of before | Users admitted | Errors after, s |
|---|--:|--:|--:|--:|--:|
| Before (26 s of load) | 213, 85 | 343, 208 | 81, 75 | 65, 57 | 4.5 |
| **Starts as bytes** | 203, 156 | 335, 378 | 64, 71 | 98, 76 | 4.6 |
| No padding, and final refusals at a lower bound | 146, 103 | 365, 289 | 76, 75 | 58, 68 | 1.5 |
| That, and spares wait for 4 s after a refusal | 354, 186 | 598, 480 | 72, 75 | 64, 72 | 1.5 |
| **Final refusals at a half-used lower bound, starting circuits count, and a stream's end stalls 250 ms later** | 94, 44 | 201, 174 | 78, 78 | 45, 44 | 1.5 |
| The downlink's division averages low-rate input over 150 ms, not 800 | 99, 43 | 218, 196 | 76, 72 | 50, 51 | 1.5 |
| A limit of 28% instead of 35%, and at least four starts instead of six | 94, 43 | 171, 149 | 82, 82 | 38, 39 | 1.5 |

Starts as bytes gain nothing at a loaded relay: they are for an idle one. We did not separate the three changes of the fifth row. Only the later stall acts on the moves at the close, which fell to 3 in the traced run.
We kept the 28%, and six starts. Then, on three other seeds:

| Variant | Added p99, ms | Payload, % of before |
|---|--:|--:|
| As above (30 s of load) | 69, 108, 80 | 75, 84, 75 |
| No padding while bulk takes a quarter of the lower bound (24 s) | 77, 101, 65 | 87, 72, 84 |
| **Bulk is judged at the burst's start**, and a client's first probe after `circuit_rate` waits for 300 ms | 74, 79, 60 | 84, 87, 83 |

In the run with 72%, the crowd had displaced the bulk, and so started the padding after all. The later probe saved a seventh of the refusals, but its gain in delay is within the noise, and we dropped it.

### Result

The whole scenario with that model, on three seeds that no tuning had seen:

| Seed | Added p99, ms | Chat during the crowd: median / p95 / p99, ms | Refusal p99, ms | Payload, % of before; downloads alone | Errors after, s | Recovered after, s |
|---|--:|--:|--:|--:|--:|--:|
| 71 | 76 | 124 / 180 / 229 | 66 | 90; 79 | 1.5 | 0.5 |
| 72 | 42 | 119 / 148 / 185 | 50 | 76; 61 | 1.6 | 2.0 |
| 73 | 53 | 121 / 176 / 213 | 52 | 85; 70 | 1.5 | 0.5 |

**P3 and P5 are still missed.** In the runs that we traced, nearly all that remains is the first half second. About 400 requests and the first cells of 80 spares then reach two downlinks that are 85% used, and queue for 40 to 85 ms.
No decision of the relay precedes them. Only a permanent margin on the downlink could absorb them, or clients that open their first streams more slowly.

**At idle relays** the crowd added 250 to 350 ms instead of 1.7 s, in five runs. Their errors still take 4.8 s, because those relays have only a lower bound and no bulk, and so test their lines.

### What it costs

A burst that fit an idle relay waited if it exceeded about 38% of the circuit capacity. Refusals on an uplink that was under a quarter used made no crowd, so they stayed momentary.

| Scenario | Before | With starts as bytes |
|---|---|---|
| `home-relay` | | 79 momentary refusals, and all checks pass |
| `cold-wake` | | About 300, and no stream fails |
| `capacity-tests:slow-authority` | No refusal | About 200; first exchanges start up to 0.9 s late |
| `typing-1000` with a warm-up of 2 s | The last downloads start after 1.3 s | After 2 s. In three of three runs, one to four typing sessions of the same clients then lagged by 2 s |

By reading, that lag is a [demotion](client-shares.md#the-low-rate-class): the second wave of downloads is no surge, so its first 16 KiB exceed the client's low-rate share, and typing is its busiest flow.
Admitting 60% of the capacity at once avoided it in one run of two.

We first accepted that cost, and underestimated it. In real time on an idle 32-core host, the new refusals missed P5 where nothing had been refused: 16 ms in `home-relay`, 25 in `surge` and 140 in `slow-relays`.
The goodput of `typing-1000` was 34 Mbit/s instead of 38.6, perhaps through late starts.

### Decision

**The division by the cube of the use is back**, so an idle relay admits any burst, and a crowd still overloads it. Commit 264fbaab has starts as bytes. All other rules above stay.
`surge` and `slow-authority` then had no refusal in one run each, and five of six shortened runs of `home-relay` had none. The sixth had 40, with a p99 of 9.6 ms, where the earlier code had none. The crowd, on three new seeds with 30 s of load:

| Seed | Added p99, ms | Chat during the crowd: median / p95 / p99, ms | Refusal p99, ms | Payload, % of before; downloads alone | Errors after, s | Recovered after, s |
|---|--:|--:|--:|--:|--:|--:|
| 81 | 40 | 124 / 145 / 176 | 40 | 88; 82 | 1.5 | 0 |
| 82 | 33 | 121 / 141 / 171 | 26 | 97; 87 | 1.6 | 0 |
| 83 | 192 | 125 / 279 / 308 | 153 | 85; 62 | 4.5 | 2.5 |

In the third run a guard answered `uplink_test`, as one with little bulk does. We did not measure the crowd at idle relays again.

### Lines that have slowed

These runs had starts as bytes, except three of `slowed-guard`.

| Scenario | Before | Now |
|---|---|---|
| `gradual-chat:large-replies`, median | 73, 413 ms | 65, 66, 72, 105 ms |
| `gradual-chat:slowed`, median | 514, 1,000 ms | 45, 283, 356, 556 ms |
| `slowed-guard:fq_codel`, runs with false teardowns | 1 of 2 (half, in earlier runs) | 1 of 8 |

- In `large-replies`, spares were readmitted beyond 70% of the line, because that refusal is momentary.
- In `slowed`, the first queue appears at 85 to 95% of the line. Admission now stops within a second, but that is a few chats too late. Only testing a line that carries no bulk could tell sooner.
- In `slowed-guard`, the crowd's size is now judged by the present rate. The 150 requests are a crowd, so only 6 to 30 are admitted, although 69 would fit. Before that change, four of five runs had false teardowns.
- Its remaining cause is the rate controller. In a trace it kept 418 kB/s on a line of 250 for 11 s, with a delay of 10 to 60 ms that it took for noise of 30 ms.
  Counting a mean delay over 50 ms as a full line therefore changed nothing in two runs, and we removed it.

### Two rules taken back

The release's first full check failed `greedy-low-rate:short:two-clients:uploads` on one kernel: a guard refused all ten downloads and 15 fetches of the other clients. It had answered `uplink_test` 45 times, and then `interactive_load` 29 times.
By reading, the new limit of 70% made low-rate load alone count as an excess of starts. The others' retries then became a crowd, whose limit of 28% the two busy clients kept exceeded. That is the lockout which the scenario exists for.
On ten more seeds no stream failed, but every run had 1 to 10 refusals, where the earlier code had any in two.

We removed that limit, and with it the pace by the controller's present rate, the probable cause of the new refusals in `home-relay`. Commit `afb72090` has both. On the same ten seeds, two runs then had refusals, and `home-relay` had none.
So the gains of the previous table are presumably lost, and the known issues have their earlier figures. The crowd's own rules stay; its three runs above were not repeated.

## Bulk yields sooner at the downlink

We were to explain why a crowd adds 50 to 100 ms on relays with several workers. **The workers are not the cause:** with 16 s of load, one worker added 52 and 65 ms, and four added 72 and 49. Virtual time on Linux 6.12.

The guards' downlinks stayed full for up to 0.9 s. The division subtracts the low-rate input's mean over 800 ms, so the middles' bulk fell only from 177 to 138 kB/s per link in the first 0.8 s.
A shorter mean had gained nothing (above). Now, while the downlink holds a queue, bulk also yields twice the low-rate input beyond that mean.

| Four workers, the crowd's first second | Sum of both guards' FIFO samples, ms | Longest queue, ms | Time with over 10 ms of queue, s | Slowest chat exchange, ms |
|---|---|---|---|---|
| Before | 311, 244, 271, 339 | 36 to 48 | 0.4 to 0.8 | 333, 290, 324, 323 |
| After | 147, 193, 206 | 32 to 44 | 0.2 to 0.6 | 291, 303, 176 |

`symmetric-10`, `symmetric-relay`, `client-downlink` and `home-relay` kept their goodput and delay, in one or two runs each.

**P3 is still missed in the first 0.3 s.** The peak builds up before any rate can reach a middle. And each exchange of over 200 ms was a false stall: its receipt was due after 160 ms, the stream moved, and the answer on the old circuit was discarded.
Those that did not move took at most 190 ms, against an idle median of 107.

With the later changes to admission, the whole crowd added 38 and 86 ms with four workers, and 36 ms with two, on new seeds.

## Relays that are not full

The division by the cube of the use let a guard that was a quarter used admit 85 circuits in 0.25 s, where 139 fit. Its downlink overflowed for 2 s. Such a guard caused every bad run of the crowd that we traced.
An earlier bound was taken back because bursts that fit had to wait. The [even ramp](bursts-that-fit.md#an-even-ramp) now serves those, so the increase is 2% plus a share that falls with the cube of the *free* part of the downlink.

The table has chat's excess p99 in ms during the first 6 s of the crowd, in virtual time on Linux 6.12. About 12 ms of it are the idle tail.

| Share at an idle line | With downloads; seeds 3 to 5 | Without downloads |
|---|---|---|
| Unlimited | 189, 422, 52 | 4,174, 1,678 |
| Unlimited; bulk yields at the first refusal | 188, 299, 51 | |
| Unlimited below a quarter of use, and steeper above | 70, 238, 45 | |
| 40% | 44, 57, 47 | |
| 20%; bulk yields at the first refusal | 44, 37, 56 | |
| 30%, with padding tests | | 205, 111 |
| 30%, and no test behind a full downlink | | 117, 90 |
| 60%; other seeds | 42, 98, 49 | 573, 375, 427 |
| **30% at a guard, and 60% elsewhere** | 50, 61, 41; other seeds | 139, 195, 95 |

With 30% everywhere, the 40 downloads of `symmetric-relay` met 13 refusals at their middle, which waited up to 74 ms behind the first flights of the others. A crowd meets its guards first, so only they have the lower share.

With four workers in every daemon, the whole crowd gave 63, 42 and 47 ms on three more seeds, and the first of them missed P3.

**P5 is still missed**, by 10 to 50 ms. The late refusals lose that time on their way *to* the guard, in the first 0.3 s.
