# Many downloads fill a client's slow uplink

**Found by** an independent model's test of the fixes to traffic control. Without a fault or an upload, chat takes seconds beside 30 downloads on a line of 10 Mbit/s down and 512 kbit/s up,
or beside 8 with `bandwidth_rate = "128 kbit/s"`. The daemon before those fixes was worse. **Fixed**, except for the first seconds of a burst of new circuits.

**Cause**, inferred from the code. Each download costs the uplink its TCP ACKs, `Credit` frames, and a whole cell for each acknowledgement or probe. All of these rank with chat.
[The limit on input](n-acks-exceed-bandwidth-rate.md) budgets only the ACKs, and only under `bandwidth_rate`.

**Attempt.** We lowered that limit from 20 to 8 times the ceiling. Two runs each, in virtual time:

| `slow-client-uplink:ceiling` | Chat's added p99 | Longest write wait |
|---|---|---|
| 20 times | Exchanges unfinished | 2.7, 3.1 s |
| 8 times | 85, 1,135 ms | 1.8, 1.8 s |

That keeps neither promise, halves the downloads, and does nothing for a slow line without the setting, so we did not keep it.

**What a trace showed.** ACKs and credit took about 4% of the input, over half of the line. Three other loads fed on the queue:

- Thirty streams cause 75 to 100 builds, with standbys, spares and races: about 3 s of the whole uplink.
- The client's heartbeats were late, so its guards sent stall notices, and both ends probed every circuit.
- The uplink's FIFO dropped packets, so nearly every delay sample was inconclusive, and the rate controller stayed at up to eight times the line's rate.

**Fix.** When three quarters of 300 ms of samples exceed 25 ms, a client limits its links' input to three times its peak output, plus 15 times the part above 100 kB/s. TCP's smoothed round trip stands in
for inconclusive samples. `bandwidth_rate` uses the same formula. The limit lasts 2 s after a brief queue, and otherwise 30 s, doubling up to 8 minutes. It ends at once if the queue outlasts a halved output, since that
queue is another program's. Behind an uplink below 1.6 Mbit/s, four builds run at a time, and a spare or standby only alone.

| Seeds 71001 to 71010 on Linux 6.1 and 6.12 | Before, 3 runs | After, 20 runs |
|---|---|---|
| Chat's added p99 | 2.0 to 3.6 s | At most 45 ms, but once 302 |
| Longest gap | 1.3 to 4.1 s | At most 0.55 s |
| Runs with a `Create` that waited over 1 s, and with a false teardown | 3, 2 | 4, 1 |
| Downloads | 6.0 Mbit/s | 2.0 |
| `:ceiling`: chat's added p99 | Over 5.7 s | At most 0.3 ms, and every check passes |
| `:ceiling`: downloads | 2.3 Mbit/s | 0.32 |

**Wrong turns.**

- Halving the limit for as long as the queue stood took it to its minimum, because the handshakes kept the queue for seconds.
- A congestion window for builds, driven by the guard's handshake times, worked about as well. But it slowed spares and standbys on fast lines, and two pool tests failed.
- Delaying the race of an overdue build by 2 s failed 4 of 15 runs, against none without it.

**What remained.** The first 30 builds start before anything is measured. TCP loses packets, and a link can stay in backoff for seconds. Pacing the first builds too would slow every burst on fast lines.

**Tests.** `acknowledgements_fill_a_slow_uplink_for_under_one_percent_of_the_time` and `slow_uplink_carries_few_builds_at_a_time`, each seen to fail without its fix.
`slow-client-uplink.toml` stays an expected failure. `the_acks_of_all_links_fit_the_uplinks_ceiling` now expects the lower limit.

**Cost.** The downloads in the table. A second of another program's upload can also cut a client's downloads to between a tenth and a half for 30 s, by calculation, and further if it was nearly idle.

## The first burst

[The request window](f54-refusals.md#the-request-window) spreads the first builds, and slows those that still wait to 15 a second once the uplink shows a queue. Retransmissions had also inflated the peak output, to as much as 2.6 times the line.

| Both kernels | Runs | Chat's added p99 | Longest gap | A `Create` over 1 s | False teardowns |
|---|--:|---|---|---|--:|
| With both changes | 58 | At most 19 ms | 0.85 s | 5 runs, up to 1.3 s | 0 |
| The same in real time | 3 | 4 ms | 0.47 s | None | 0 |
| Also a pause of 250 ms after a burst's first eight requests | 40 | Once 78 ms | 0.90 s | 3 runs, up to 1.8 s | 0 |

The pause nearly halved the median of the slowest `Create`, but not the failures, so we discarded it. Downloads fell from 2.0 to 1.6 Mbit/s.

**Open.** Downloads run unlimited for their first 0.3 to 0.6 s. We suspect that their ACKs overflow the FIFO then, and put a link into backoff. The scenario does not measure chat in those first seconds.

## Measuring before extending

The FIFO's records showed that it overflows in the burst's first 100 ms, before any download. The guards answer all 30 `Create` frames within 60 ms, and 30 `Extend` cells follow at once.

| Experiment, 8 runs each | Slowest `Create`: median, worst | Packets dropped |
|---|---|---|
| None | 0.44 s, 1.07 s | 46 to 107 |
| Six builds extend at a time from the start | 0.12 s, 0.38 s | 38 to 61 |
| Input limited as soon as the uplink counts as slow | 0.36 s, 0.57 s | 31 to 73 |
| The pacer limited then | 0.34 s, 0.41 s | 19 to 48 |
| All three | 0.11 s, 0.11 s | 5 to 25 |

The last two assume the line's rate, and would throttle a fast client for 15 s after each false mark. We kept the first, for the first 300 ms of a burst.

All checks then passed in 40 runs (seeds 8601 to 8620, both kernels), with no `Create` over 0.64 s. The test is `seventh_build_waits_for_one_measurement_in_each_interval`.

**Cost.** On any line, a burst's seventh and later builds wait for up to 0.3 s, once in 10 s. Resumes are exempt.

**Still open.** The slowest chat exchange of the first seconds took 0.15 to 1.04 s in those runs. One of three runs in real time, on a busy host, had a `Create` of 1.07 s and added 238 ms later on. There 26 builds started together 2.8 s into the burst, so the slow mark had probably ended early.
Two of 40 further runs in virtual time failed, one with a gap of 3.2 s and a false teardown. We suspect the baseline of under eight intervals, which absorbs a queue below 200 ms.
