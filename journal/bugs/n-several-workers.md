# Results that depend on the number of workers

**Found by** a review of the data path's shared state. No scenario in CI had more than one worker. **Fixed** by one controller per node: see `../bandwidth-controller.md` for the figures after the fix, and for what still differs.

Virtual time on Linux 6.12. The ranges are the review's three seeds on 0.3.0, and the last column is our later runs.

| Scenario | Workers | Added p99, ms | Downloads, Mbit/s | Later |
|---|--:|--:|--:|---|
| `exit-workers` | 1 | 4-12 | 15.8-16.6 | |
| | 2 | under 1 | **5.8-6.0** | 6.1 Mbit/s |
| | 4 | under 2 | **5.6-6.0** | 6.3 Mbit/s |
| | 16 | **605-695** | 16.0-16.3 | 11, 106 and 638 ms |
| `link-identity` | 1 | 1 | 0.3 | 1 ms |
| | 4 | **58-172** | 0.3 | 65 ms |
| `input-limit` | 1 | 0 | 4.6-4.7 | 4.6 Mbit/s |
| | 2 | 0 | **9.7** | 9.7 Mbit/s |

**Causes**, by reading. Each worker kept at least a tenth of the downlink's budget, so 16 overfilled it. Each applied the whole input limit. The delay meter identified a link by its
worker's socket index, so different links looked like one. Why two or four workers stay near the initial downlink limit is not isolated. All four came from repeating one
controller in each worker, and we built no separate fixes.

The slow client of `link-identity` also has gaps of 1.0 to 1.4 s with one worker, on 0.3.0 too.

**Test.** Those scenarios must pass in `scripts/targets.toml`. Before the fix, we also ran all 23 required scenarios of `promises.toml` once with 2, 4 and 16 workers in every daemon. Only `slow-clients`
missed a required check: with 16 workers, eight new streams were refused. `scripts/workers.toml` has it as an expected failure, and requires 19 others, which also passed with two more seeds. It leaves out `typing-1000`, which takes
six minutes with 16 workers, `distant-links` and `shared-transfers`, and P4 of `home-relay` and `shared-transfers:slow-uplink`, whose longest gaps reached 0.90 and 0.75 s in one run of nine each.

## A slow client still delays chat in some runs

We made P3 of `link-identity:four` a required check too early: a few runs had added 1 ms, and one 33 ms. CI then failed with 74 ms on Linux 6.1.
With eight seeds on each of three kernels, four workers added over 50 ms once (79 ms, on 6.1) and 26 ms once; the median was 1 ms. One worker added at most 9.5 ms.
So the fix removed the usual case, which added 88 to 180 ms, but a second cause remains. It has not been traced. The check is an expected failure again, with its limit unchanged.

**The cause was not the workers.** A trace showed the guard's estimate at the slow client's 1 Mbit/s, and chat waiting for the pacer during its drains; one worker added 28 ms too.
With [the classifier](../bottleneck-classifier.md) and a tested line, `link-identity:four` and `slow-clients` added 1.0 ms in all 16 runs on Linux 6.1, half of them with 16 workers in every daemon.
`home-relay` with 16 workers had gaps of 0.46 and 0.47 s in two shortened runs; the earlier 0.9 s did not recur, and was not traced.
