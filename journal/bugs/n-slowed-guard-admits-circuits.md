# A relay whose line had slowed admitted circuits by its old capacity

**Found by** an independent model's test. A guard's line fell from 20 to 3 Mbit/s under downloads. 24 s later it admitted all of 250 more streams, where 104 circuits fit. Older downloads had gaps of up to 8.8 s.

**Cause.** A capacity falls by 3% per confirmed queue. The present throughput of a full uplink applied only to `interactive_load`.

**Fix.** For new circuits, that throughput also replaces the capacity if it is below 70% of it. Moves, standbys and streams on admitted circuits keep the old limit.

| Virtual time | Runs that refused the excess, before | After |
|---|--:|--:|
| The independent scenario, 4 clients, FIFO or fq_codel | None, in the independent test | 6 of 6, without a gap of 1 s in the older downloads |
| The same with 16 clients behind fq_codel | None, in the independent test | 2 of 3, of which one still had a gap of 9 s |
| `slowed-guard` | 0 of 2; gaps of 2 s | 8 of 8; gaps of up to 1.07 s |
| `slowed-guard:fq_codel` | Not run | 4 of 8; gaps of 1.2 to 4.4 s in all eight |

**Tests.** `uplink_that_has_slowed_limits_the_number_of_new_circuits_only` fails without the rule. `slowed-guard:fq_codel` is an expected failure.

**Cost.** By reading, a relay also refuses earlier while another program takes its line, or while [many slow clients](n-slow-clients-lower-estimate.md) mislead it.

**A regression.** Another model's test restored the line after 50 s. The idle guard refused 40 of 40 opens for another 49 s. Its retest compared its output with the old capacity, so it had taken the full, slow line for an idle one, padded it in vain, and backed off.
The retest now uses the rate by which circuits are admitted. That script then had no refusal in 70 opens (one run). In four virtual runs, refusals ended 2 to 3 s after the restoration, instead of 7 to 8.
Only those scripts cover this repair. If the line stays slow while the guard is idle, the retest still backs off, so by reading refusals can outlast a recovery by up to 60 s.

**Open.** With many clients behind fq_codel, the relay often refuses late or never. We suspect that it does not find its uplink saturated, but did not trace it. A relay that is idle when its line falls has no evidence either.
