# A relay's estimates did not follow its line (includes J29)

**Found by** `slowed-guard:fq_codel`, `transient-faults:loss5` and `random-fault`. [Estimates after a line has changed](../estimates-after-faults.md) has the traces and the options.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A slowed guard behind fq_codel kept a rate of 2.6 times its line, and tore down live circuits | TCP's windows were the limit, so the queue fitted no line | A trial verifies the throughput | `rate_falls_to_a_line_whose_queue_drops_packets_early` |
| The uplink's estimate stayed low after a dip | Bursts hardly raise it by the ramp | Pulses test a dip | `estimate_returns_after_a_dip_although_traffic_comes_in_bursts` |
| The downlink's limit stayed low (J29) | It knew only the traffic of the last 15 to 30 s | It remembers the measured rate | `a_partly_used_limit_returns_to_a_tested_rate_that_traffic_has_not_reached`, `a_harmful_queue_defers_no_probe_for_long_after_the_peak_rate_has_expired` |
| A new relay used 8% of its line | A varying delay ended its pulses | The first measurement never ends them | `cold_start_grows_despite_a_widely_varying_delay` |

Each test fails without its fix.

**Cost.** A trial takes a fifth of the throughput for 0.6 to 1 s. On a lossy path with jitter it is repeated, at last once a minute.
