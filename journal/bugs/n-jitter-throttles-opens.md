# Jitter or a longer route limits a fast client to 13 opens a second

**Found by** an independent model's test, as a regression of `ac4e16c` and `da251a4`. Opens of an unshaped client waited or failed with a false "uplink too slow". **Fixed** in two steps.

**Cause.** Any delay of 25 ms above a link's minimum, at an output below 200 kB/s, marked the uplink slow. The build budget then kept the output too low to disprove that.

**Fix.** The client averages the delay at its usual output. It marks the uplink slow only for a delay above three times that baseline plus 25 ms, and for more than a second only if its output rose too.
While such a queue stands, the baseline is frozen. A mark that rests on a baseline of under eight intervals and a delay below 200 ms ends when the baseline explains it.

| Slowest of 300 opens, in real time | Before (the independent runs) | After |
|---|---|---|
| 40 ms plus 0 to 120 ms of jitter | 24 s | 1.2 to 1.7 s, 6 runs |
| Round trip rose from 40 to 100 ms, one session | 23 s | 1.1, 1.2 s |
| From 100 to 160 ms, ten sessions | 46 fail | 2.0, 2.5 s |

| Slow uplinks | Before | After |
|---|---|---|
| `slow-client-uplink`: runs with any failed check, and with P3 | 5 and 2 of 28 | 3 and 2 of 28 |
| 200 opens with `bandwidth_rate = "1.5 Mbit/s"`: median | 4 s | 4.0, 4.1 s |
| 150 opens behind 512 kbit/s: slowest open, slowest chat (one run) | 23 s, 1.5 s | 20 s, 1.5 s |
| 150 opens behind 256 kbit/s: failures, slowest chat (one run) | 45, 0.8 s | 55, 1.0 s |

**Wrong turns.** Without the early end, a client that started under jitter marked itself slow before it had a baseline: 8.5 s. Without the freeze, a full uplink's steady output
passed for the usual one, and its queue became the baseline: chat took 14 s behind 256 kbit/s.

**Tests.** `jitter_does_not_mark_the_uplink_slow`, `longer_route_does_not_mark_the_uplink_slow` and `slow_mark_ends_when_its_delay_persists_at_a_steady_output` fail without the fix.
`delay_that_rises_with_a_burst_marks_the_uplink_slow` fails without the freeze.

## Second step: a regression and a gap

An independent model's test of the fix (`7edbff7`) found both. The figures are its own, and the causes come from reading.

**Jitter hides a slow uplink.** Behind 512 kbit/s with a FIFO of 300 ms and 0 to 120 ms of jitter, 150 opens stalled ten sessions for 1.2 to 1.6 s in three runs, and 2.4 s with another script; before the fix, 0.44 to 0.53 s.
The median open took 15 to 19 s instead of 9 to 11. Jitter used to mark the uplink slow before the burst; now the mark needs three times the baseline, so the queue fills first. Without jitter, both builds stalled for over 1 s on that loaded host.
The test is `burst_under_jitter_is_paced_before_the_queue_is_half_full`. It checks the late mark, not the stall itself, and its control without jitter passes.

**The route gets longer as an upload starts.** The round trip rose from 40 to 100 ms, 1 s into an upload of 40 kB/s. When 300 or 500 streams opened 12 to 60 s later, the slowest took 23 s or more in five of six runs (`6cee33f`: 0.6 s, one run).
Of 500, 98 failed with the false "uplink too slow". `attribute_delay` renews `own_queue_until` in each interval with over 12 kB/s and a delay above the baseline. That freezes the baseline, so the mark sustains itself.
The test is `longer_route_at_the_start_of_an_upload_does_not_mark_the_uplink_slow`. Its control, with the change 15 s into the upload, passes.

**What a trace added.** The ten sessions alone take 38 of the line's 64 kB/s. The late mark was the smaller cause of the stall, which also showed without jitter.

| Cause | Fix | Test |
|---|---|---|
| Only a build's `Create` was paced. The builds that began before the mark sent their far larger `Extend` cells at once, became overdue, and were raced | Six of them extend at a time | `six_builds_extend_at_a_time_while_the_uplink_is_slow` |
| Three times the mean overstates jitter | The baseline is at most the largest recent delay | `burst_under_jitter_is_paced_before_the_queue_is_half_full` |
| On a line that is 60% used, no burst doubles the output, so its queue became the baseline | A burst is 1.5 times the mean of 3 s | The script only |
| All waiting builds started when the mark expired | The assumed rate doubles each second, for 5 s | `lasting_queue_that_grows_with_the_builds_keeps_the_uplink_slow` |
| A frozen baseline never learned a longer route | A delay that stays within 40 ms for 6 s is added to it, and that ramp begins | `longer_route_at_the_start_of_an_upload_does_not_mark_the_uplink_slow`, `longer_route_limits_a_burst_for_at_most_twelve_seconds` |

**Wrong turns.**

- Adopting the minimum of *any* delay that lasted 6 s also took a full line for a longer route. Chat took 2.75 s behind 256 kbit/s. A real queue varies by hundreds of milliseconds.
- A longer route shows in two steps: for 5 s, half of it counts as the downlink's queue. The second step marked the uplink again, and opens took up to 28 s. So an adopted delay may still double, by up to 50 ms.

| In real time | Before | After |
|---|---|---|
| Slowest session round trip, 150 opens behind 512 kbit/s with jitter | 1.2 to 1.6 s | 0.44 to 0.87 s in 4 runs; once 1.1 s in 6 runs of an earlier version |
| The route gets longer as an upload starts, and 500 streams open 12 to 45 s later | 98 fail | None fail in 4 runs; the slowest takes 1.7 to 8.2 s |
| The route gets longer as 500 streams open: the slowest | 19 s | 11 and 12 s |

**Cost.** A false mark still limits builds for about 11 s.

## Opens that time out behind 256 kbit/s

About 40 of 150 opens fail there after 30 s, and name the uplink. That is true: the shaper sent 32 kB/s in every second, and the ten sessions alone need 38. Beside one session, all 150 opened within 15 s in one run. So this is the documented timeout on a full line, which `opens_that_time_out_behind_a_slow_uplink_name_it` covers.
