# F54: late, missing and seemingly wrong refusals

**Found by** the release sweep and the [uplink test's record](../uplink-test.md).

## A full exit refused downloads

In 2 of 4 runs of `fault-full-exit`, 1 and 8 of the 20 downloads failed. We expected a leaked slot. But the exit's history shows that it had admitted 290 circuits, standbys included, at its
first refusal, with `max_circuits = 250`. The scenario was wrong: `start` delays only a transfer, so the 300 "late" users opened their streams in the same instant as the downloads, and raced them.

Workloads now have `open_delay`, and the late users open a second later, against an exit that is already loaded. No check changed. All 8 runs on 4 unused seeds passed, with a refusal p99 of 2-4 ms.

## Open: a connection flood

A relay that has not measured its uplink queues any number of TLS handshakes, in the hope of a fast line, and refuses the excess after 1.5 s.

We let it refuse at once beyond a second of backlog at the rate that it had proved (`db1feaa`). In `connection-flood`, no refusal then waited for the timeout in 2 runs, against 4 of 4 before, and `opening-burst` passed 2 of 2.

That refused users who fit. An independent model's test had an idle guard of 1 Gbit/s refuse 198 of 300 simultaneous connections, which it had served within 350 ms before. `busy-middle` and `busy-exit` lost 66 to 73 of their
3,000 links in three of three runs. That takes only a start and ordinary load, while the late refusal takes a flood, so we undid the change. `an_unmeasured_uplink_refuses_its_excess_at_once_too` is an expected failure.

A second attempt refused nobody earlier, and served at 1.5 s those whose turn would come within 3 s more. In `connection-flood` the slowest answer then took 1.7 to 4.5 s (4 runs), against 1.5 s, and no more were served.
That only queues longer, so we discarded it. No rule can pass both that test and `a_burst_waits_for_a_lower_bound_to_rise`: for 300 ms they show the relay the same, and one demands a refusal within 10 ms while the other forbids any.

A third attempt ran the uplink test at a relay's first circuit, up to 30 Mbit/s. The slowest answer still took 1.5 s in 2 of 4 runs, against 4 of 4, so we did not make every relay send padding.
It may suit other cold starts: with a warm-up of only 1 s, `slow-relays` added 8 to 33 ms instead of 48 to 169 (four runs each).

**Fix.** A relay now [tests its line before it serves](../capacity-test.md), so the pacer always has a rate and refuses beyond its backlog at once.

## An unmeasured relay admitted a whole burst

`cold-burst` requests 1,000 circuits at once through a cold 10 Mbit/s middle, whose limit is 348. All are admitted before the uplink test ends. When they wake, writes wait for 1.4 s and gaps reach 2.1 s.

| Attempt, one run each | `cold-burst` | Cost |
|---|---|---|
| Refuse momentarily above 1.25 times the proved rate, until the test finds a plateau | All admitted on their retries | 1,349 refusals at 1 Gbit/s |
| The same until the capacity is known | 450 admitted, gaps of 0.9 s | 216 opens fail in `opening-burst`, on a relay that has room |

For its first round trips a relay cannot tell a slow line from a fast one. Refusing users who fit is the [worse fault](../false-refusals.md), so we kept neither at first.

**Fix.** The 216 failed opens were the load generator's: its emulated peers gave up after a momentary refusal, which a client repeats for 30 s. So the second rule returned, with its own reason, `uplink_test`.
Peers repeat only that one, so any other refusal still fails their scenarios. A move declares itself and passes. So does a loopback peer.

| Limit before a measurement | `cold-burst`: longest write wait | `cold-wake`, whose 300 users fit |
|---|---|---|
| None | 1.41, 1.46 s; no refusal | |
| 125% of the proved rate, at first 175 circuits | 0.55-0.98 s (4 runs) | Opens failed in 2 of 4 runs, with `bandwidth`; probably spare circuits took the slots while streams waited |
| 115%, and of 10 Mbit/s at least: 401 | 0.61-0.89 s (6) | 52 to 86 refusals in each of 6 runs |
| **125%, likewise: 437** | 0.58-0.86 s (7) | No refusal in 4 runs |

`scripts/targets.toml` requires the refusals. That line was first in `promises.toml`, where it failed every run, because `check-promises` removes a scenario's own targets. On 12 more seeds and both kernels the wait was 0.58 to 1.10 s, and over 1 s in 2 of 24 runs; no open of `cold-wake` failed.
We made no real-time run.

**Cost.** A fast cold relay also refuses such a burst at first: 22 to 662 times in `pushed-messages`, `mass-resume`, `typing-1000` and `idle-streams`, one run each. No open failed.

**What remained, until the request window below.** Those refusals have a p99 of 12 to 48 ms beyond the round trip, so the last three scenarios and `cold-burst` miss the check of 10 ms. The relay decides on arrival. Most of the time passes before that,
apparently while a client's 250 requests wait for its quiet link's congestion window. Letting setup frames share packets for 1 ms made it worse (9 to 63 ms, 12 runs). A line below 10 Mbit/s can still admit 437 circuits, unless it has `bandwidth_rate`.

With shortened phases, the p99 was 13 to 16 ms in five runs of `typing-1000`, 13 ms in one of `mass-resume`, and 22 ms in one of `idle-streams`. Only the first is an expected failure in CI, since the others take over twice as long.

## The request window

The histories confirmed that guess: a client's first ten requests took the path's delay, and the next 240 about 10 ms more. The whole burst arrived before the uplink test had completed a round trip.
So the client now spreads it. Two runs of each limit, in the pool:

| Limit | `typing-1000`: refusals | `cold-burst`: refusal p99, ms |
|---|---|---|
| None | 83, 341 | 17, 23 |
| 32 running builds | 0 | 2, 3 |
| Six requests that await a guard | 0 | 2, 10 |

A limit on whole builds lets the path's length set the rate, [as it did on slow uplinks](n-slow-uplink-serializes-opens.md). We kept the last row, and a request counts for at most 25 ms. Resumes are exempt.
In the pool that failed three tests, which expect 300 to 600 builds a second. It is now in the driver, where a guard that is still connecting holds no permit. The pool's simulation therefore does not include it.

| Both kernels | Runs | With refusals | Refusal p99, ms |
|---|--:|--:|---|
| `typing-1000`, shortened, 20 unused seeds | 40 | 3 | At most 2.4 |
| The same in real time, on a busy host that missed the emulation's targets | 3 | 1 | 7.2 |
| `mass-resume`, `idle-streams` | 2 each | 0 | |
| `cold-burst` | 18 | 18 | At most 4.6, but three times 10.8 to 11.1. **Open** |

**Cost.** Behind guards that are over 25 ms away, a client starts 240 circuits a second, and a later request can wait about 1 s behind a burst. The idle p99 of `mass-resume` rose from 88 ms to 126 and 138, which we did not trace.

It also caused a regression: `wake-all:symmetric-4` had gaps of up to 1.14 s in 4 of 8 runs, against none. Streams that open earlier find an exit with few circuits, and get larger initial windows.
Ten permits had no such gap in 8 runs, but left `cold-burst` at 8 to 11 ms, and users who arrive gradually cause the same. That fix belongs in the exit's initial windows.

**Test.** `burst_of_requests_proceeds_six_at_a_time`, which fails without the limit. `typing-1000` has too little margin to require its refusal delay in CI.
