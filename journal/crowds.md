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

None of them stops a deliberate client, which can use many guards.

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
