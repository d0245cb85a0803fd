# Recovery on random networks

## Problem

Four failures that outlasted their trigger had been found by hand, each in a scenario written for it. We wanted to find the next ones without guessing them.

`finchway testnet sweep random-fault` draws five to eight relays of 2 to 5 Mbit/s with unequal delays and queues, four to eight clients, and one trigger of 0.5 to 10 s on a random subset of the nodes:
delay, loss, a slow line, a kill, a pause, a cut in either or both directions, or a crowd. The target is recovery within 10 s. Slow lines keep a run at about half a minute of CPU time.
It has no hidden services, which need a dozen relays, and kills no exit or client, whose flows would simply end.

## A measure that noise does not fail

The p99 counted as recovered once under 1% of the later exchanges exceeded the earlier p99 by 10 ms. In `transient-faults` the earlier value was the third largest of 220 chat exchanges, and the largest of six fetches.
Without any fault, the slowest chat exchange of each 2 s varied from 121 to 218 ms. The earlier period also included the start of the load, whose delays of up to 0.7 s lowered the bar.

| Option | Verdict |
|---|---|
| A wider margin | Not built. It would hide a real 20 ms in a large run, and still fail a small one |
| More exchanges | Only for the fetches. A p99 within 10 ms needs thousands, which change the load and cost CPU time |
| **Keep the rule, and require that the excess is significant** | If nothing has changed, all orders of the earlier and later samples are equally likely. That gives the probability of any number of slow exchanges, whatever their distribution |

The level is 0.001, over every span of at least 5 s, and the earlier period omits the first 5 s of load. On synthetic delays with an exponential tail of 20 ms, at most 2 of 200 unchanged runs fails, at 1, 20 and 200 exchanges a second.
At those rates, it times an added 170, 100 and 80 ms in at least 90 of 100 runs. **Smaller changes can pass unseen in a small run.** Real delays come in clusters, which the test ignores, so it errs toward a failure.

A review showed that counting alone is too lenient: 5% of the exchanges could take 10 s for good. So the old rule also applies, with a threshold of twice the slowest earlier exchange.
The slowest plus 50 ms was still within the noise: 3 of 298 fetches before a fault exceeded the others by that, and none by a factor of two. The times below come from the first rule, and the second changed no verdict.

We had suspected that noise was the whole reason why the p99 recovered in only 3 of 11 cases. It was not: in six of six traced runs, fetches took 390 ms instead of 225 until the end, because the backoff withheld spares for 32 s.

## Lasting failures

| Failure | Seen in | Change |
|---|---|---|
| No spares long after the fault | 3 of the first 12 seeds | The backoff ends after timely builds; see [retry-budget](retry-budget.md) |
| Transfers stay on a slower route after a fault that was too short for a teardown | 8 of the first 44 | They [return](home-routes.md) after a stall too |
| Sessions stay on a longer route | 1 of 44 | They [return](home-routes.md#sessions) if the first one was shorter |
| A crowd waits at its clients, and later users wait behind it | 1 of the next 24 | [Final refusals](crowds.md#wrong-first-versions). Our own pacing had caused it |
| The crowd's unused circuits fill the relays | `transient-faults` | They [count as a tenth](unused-circuits.md) |

One seed showed a bug of the harness instead: a flow without any exchange opened its stream during the setup, so that a short crowd filled the exit before it began.

## Result

Virtual time on Linux 6.12, at `c7fc545`, on seeds 1001 to 1123, which no tuning had seen. **115 of 123 networks recovered within 10 s**, and the median was 2.5 s. Before the changes above, 24 of 32 had.
No run had a wrong byte, missed P2 or failed a stream outside a crowd. The target is all of 200, so it is missed. We did not trace the eight.

| Seeds | What remained |
|---|---|
| 1020, 1035, 1047 | Goodput took 10.5 to 11 s. In 1047 the uploads were still at half their rate |
| 1023, 1075, 1085 | Goodput ended at 80 to 90%. Most of the loss was in the uploads, or in 1085 the downloads |
| 1071 | After two guards and a middle were killed, chat's median stayed at 111 ms instead of 64 |
| 1050 | Single chat exchanges were slow until over 10 s after a delay |

All eleven cases of `transient-faults` recovered, in one run each, just before that commit and with 17 s or more after the fault:

| Case | Goodput, s | p99, s | Case | Goodput, s | p99, s |
|---|--:|--:|---|--:|--:|
| `crowd` (admission: 2.9 s) | 3.0 | 4.3 | `loss20` | 4.5 | 2.8 |
| `delay200` | 1.0 | 0.3 | `tenth` | 3.5 | 2.1 |
| `delay500` | 3.5 | 2.3 | `pause` | 1.0 | 0 |
| `delay1000` | 5.5 | 3.2 | `restart` | 0 | 0 |
| `delay2000` | 8.0 | 5.8 | `partition` | 1.5 | 1.4 |
| `loss5` | 1.0 | 0 | | | |

## What keeps the others from recovering

At `99cbabf`, which had tail packets also behind queues, **41 of 48 networks recovered**, on seeds 3001 to 3048, with a median of 2.5 s. We traced the seven, and five more from an earlier build, by listing each stream's routes and each line's use before and after the fault.

| Cause | Seeds | Verdict |
|---|---|---|
| A session had moved to a shorter route through its other guard, and the fault sent it back, 20 to 50 ms slower | 2008, 2011, 3010, 3035 | Not changed. Making the shorter route its home would let latency select the guard |
| All transfers are back on their routes, and a line of 2 to 4 Mbit/s stays at 80 to 90% of its earlier use | 2007, 2016, 3018, 3022, 3027, 3042 | Open. In three of them a downlink's limit ended at 87% of the line |
| Transfers keep stalling falsely on a line of 2 Mbit/s, and each return takes 3 s | 3034 | Open |
| A short crowd's spares were served too slowly | 2015 | The pace now [grows in a crowd too](crowds.md#the-pace-was-off-at-relays-that-knew-only-a-lower-bound) |

**A wrong guess for the second row.** 87% is what the probe's full headroom leaves, and a fault's queue does add that headroom. But discarding it after a measurement that disagrees with the previous one changed the ratio of later to earlier goodput
only from 0.96, 0.92, 0.87 and 1.05 to 0.96, 0.96, 0.87 and 1.10, in one run on each of four networks. We did not keep it.

Without tail packets behind queues, **34 of 40** recovered, on seeds 4001 to 4040, with a median of 4.0 s. So those packets were not the cause, and the target of 200 is missed. Two of the six were worse than any before, and neither is traced further:

| Seed | Goodput until the end | What the records show |
|---|--:|---|
| 4015 | 20% | All lines had dipped for 4.7 s. The transfers keep their routes, and the exit's estimates are right, but its uplink is 30% used. That fits a limit on its servers that stays low, as in `exit-delay-spike` |
| 4035 | 42% | Five transfers return to a restarted guard, and leave it after 0.1 to 0.8 s. None tries again, and the guard is 3% used |

With one failure in seven, three seeds would fail every third run of CI, so `random-fault` remains an expected failure there.

## 300 fresh seeds

After the changes to [limits](rising-limits.md) and [returns](home-routes.md#three-returns-that-never-happened-or-cost-seconds), **270 of 300 networks recovered within 10 s**, with a median of 2 s. The target is all of 200, so it is missed.
That is seeds 9001 to 9300 at `06060e62`, with debug builds of the daemons, in virtual time on Linux 6.12. No run failed a check of its bytes, P1 or P2. Outside crowds, eight runs had fetches whose open failed, and no other stream did.

| Build | Seeds | Recovered |
|---|---|--:|
| Before, at `e66f9a94` | 5001 to 5030 | 24 of 30 |
| With the limits, and returns to obsolete routes | 6001 to 6030 | 27 of 30 |
| Also with the deadline of a move | 7001 to 7045 | 38 of 45 |
| `06060e62`, with other changes too | 9001 to 9100; 9101 to 9300 | 85 of 100; 185 of 200 |

The two halves of the last row differ as much as the builds do. So the earlier 83%, from 70 seeds, is no proof of a gain; the traced seeds are the evidence.

We suspected that the check fails by noise. But of ten networks that had failed, nine passed when we removed their fault.

| What the 30 misses show | Count | Seeds |
|---|--:|---|
| Goodput is back, and one to five chats stay slower, the worst by 50 to 150 ms | 14 | 9001, 9014, 9048, 9071, 9083, 9093, 9105, 9106, 9128, 9134, 9137, 9150, 9216, 9238 |
| Goodput ends at 76 to 93%, or takes 10.5 s | 8 | 9011, 9012, 9031, 9034, 9068, 9077, 9145, 9185 |
| Goodput is back at once, and then falls to 35% when returns are due | 1 | 9235 |
| Chat takes seconds for over 10 s. One exit of 2 Mbit/s was full before the fault | 2 | 9018, 9125 |
| New users are still refused | 3 | 9022, 9099, 9281 |
| Other slow exchanges | 2 | 9211, 9260 |

Those runs had no logs. These are the causes that we traced in the earlier ones:

| Cause | Seeds | Verdict |
|---|---|---|
| **The home route is not where the stream was.** A false stall at the start of the load had moved a session to a shorter route, and the fault sent it home | 5014 | It fits the first row above. Not changed: adopting the shorter route would let latency select the guard. Adopting any route that has lasted would end the returns after a long outage |
| The same for transfers. They had left a crowded home route, and returned to it after the fault | 7007 (42%) | It fits 9235. Not changed: only a measurement could tell, and an exit could steer that |
| Seconds after the fault, a middle gave one link 190 kB/s, of which it used about half, and two busy ones 35 each | 7039 | Open. Probably a bursty transfer counts as starting |
| Transfers stall falsely on full lines of 2 Mbit/s, before the fault too | 6001 | Open |
| The exit refused new users before the fault too | 5024 | The generator should not draw such a network. Not changed |

## After sessions return from every route

Release builds in virtual time on Linux 6.12. We had five cores, so no row has the 300 seeds that the target asks for.

| Build | Seeds | Not recovered within 10 s |
|---|---|--:|
| Before, at `b72fde2c` | 38 from 81001 | 10 |
| Only the change to [home routes](home-routes.md#sessions-that-stayed-on-a-shorter-route) | 30 from 82001 | 0 |
| Intermediate builds of [the estimators](estimates-after-faults.md) | 76 from 83001 and 84001 | 2 |
| **All of that, with other changes to admission and exits**; no tuning had seen these seeds | 108 from 85001 | **2** |

So the home routes explain the gain, and these runs show none from the estimators. A part of it is a higher earlier p99, because sessions no longer keep a shorter route before the fault either.

| Seed | What remained |
|---|---|
| 85029, 85067 | After a crowd, goodput was 89 and 75%. In the second, transfers kept returning to crowded home routes and stalling there for 12 s |
| 83058 | A crowd met relays that still had their initial rate. Chat took seconds for 6 s after it, and fetches failed for 10.8 s |
| 83032 | After a delay, downloads regained their share from the uploads in 11 s |

In the last row's runs, nobody was refused and no chat's p99 exceeded a second from 10 s after the fault on. Outside crowds, opens of fetches failed in one of them (J17).
The four such runs that we traced in earlier builds each had a single exit of 2 Mbit/s, which answered `interactive_load` for up to 9 s after a backlog of chat. Some of those networks are overloaded before their fault, and so pass the check with a chat that takes seconds then.

**Not fixed: the estimate can collapse during a delay.** In `transient-faults:delay200`, a guard took the step for its own queue, and kept 83 of 500 kB/s until the delay ended. Chat gained 6 to 8 s, as with the old build, and the estimate was back within 2 s.

## Feedback loops

[The client's repairs](retry-budget.md#feedback-loops) have their own table. These are the others that we know.

| Loop | Bound |
|---|---|
| Burst of circuits, queues, moves and probes, more queues | The pace of new circuits. **None at a relay that is under a third used**, until its count or its low-rate limit is reached |
| Momentary refusal, retry, more requests | One probe for each client and relay in 0.3 s, and final refusals after 4 s or as many refusals as the relay has slots |
| Crowd, lower limit, refused spares, more requests | Only a full pool of starts prolongs a crowd, and admitted spares end their own requests |
| Demand for paths, more spares, fewer slots | 32 spares, each a tenth; a refusal resets the demand |
| Move, two circuits counted, refused standbys | A circuit without streams is a tenth within 4 s |
| Refused readmission, teardown, rebuild | One build for each spare, which then follows the rule for refusals |
| Overload, halved low-rate limit, refusals | 20 s, prolonged only by an excess over the whole limit |
| Refused move, slots kept for moves, refused users | 2 s after the last refused move; 20 s for a lost circuit's slot |
| Low estimate of a line, refusals, no load that could correct it | A mostly idle relay that refuses tests its line again |
| Low limit of a downlink or server, no samples, a limit that stays low | Every limit rises without samples |
| A cut's loss, a policer's verdict, a slow probe | A quick probe below 90% of the source's peak rate. The verdict expires after 15 time constants without a queue |
| Low limit, input that does not follow it, no rise | 10% a second up to 90% of the peak rate. The same up to 90% of the highest measured rate |
| Low estimate of the uplink, slow probe of the downlink, no traffic to raise the estimate | An exceeded measurement is probed quickly |
| Low estimate of the uplink, bursts that rarely wait for the pacer, slow growth | Pulses, below 80% of the highest estimate of the last 30 to 60 s |
| Return, overdue confirmation, reversal, return | The deadline follows the route's round trip or build. Attempts are 2 s apart, and later a tenth of the outage |
| Crowded home route, false stall, move, return | A stall within 10 s of a return continues the outage. After a stall of over 4 s, the transfer stays away for about two minutes |
| Failed relay avoided, no evidence of its recovery | Twice the length of the outage, at most 120 s; a return to the first route probes it sooner |
| Closed links, TLS handshakes, a full line | Handshakes take 40% of the uplink, and are refused beyond 1 s of backlog |
| Loss, TCP's backoff at an exit's servers, longer silence | None of ours: about the length of the outage again |
