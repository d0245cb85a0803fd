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

## Open: an unmeasured relay admits a whole burst

`cold-burst` requests 1,000 circuits at once through a cold 10 Mbit/s middle, whose limit is 348. All are admitted before the uplink test ends. When they wake, writes wait for 1.4 s and gaps reach 2.1 s.

| Attempt, one run each | `cold-burst` | Cost |
|---|---|---|
| Refuse momentarily above 1.25 times the proved rate, until the test finds a plateau | All admitted on their retries | 1,349 refusals at 1 Gbit/s |
| The same until the capacity is known | 450 admitted, gaps of 0.9 s | 216 opens fail in `opening-burst`, on a relay that has room |

For its first round trips a relay cannot tell a slow line from a fast one. Refusing users who fit is the [worse fault](../false-refusals.md), so we kept neither. An operator avoids the gap with `bandwidth_rate`.
`cold-burst` is an expected failure of `scripts/check-promises`.
