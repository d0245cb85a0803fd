# Spare circuits made a relay refuse streams that fit

**Found by** [the sweep of fixed scenarios](promises-sweep.md). In `wake-all:symmetric-10`, four clients open 325 streams at once through relays with room for 348. Opens failed, and refusals took up to 64 ms.

**Cause.** Each client took its 81 new paths for a steady demand, and built 32 spares. Those 128 circuits passed the limit of 437 for an unmeasured relay, which refused them in the middle of its uplink test, when its FIFOs are fullest.
We infer that spares also took the slots for which other clients' streams still waited: a client closes its spares only for a stream of its own.

**Fix.** Only six new paths at once, and 20 a second, count as demand. Spares come too late for the rest of a burst anyway.

| 20 runs each, until 1 s into the load | With a refusal p99 over 10 ms | With failed opens |
|---|--:|--:|
| Before | 11 | 4 |
| After | 0 | 1 |

**Test.** `burst_of_new_paths_adds_few_spares`, which fails without the fix.

**A regression.** The first version, which the table measured, ignored a path after six others within 100 ms. So over 60 a second counted as none, and an independent model's test measured opens of 185 ms instead of 85.
With a token bucket they take 83 ms, and the same 20 runs had no failure. `high_steady_demand_is_served_by_spares` fails on the first version.

**Cost.** A second burst within a few seconds finds about 5 spares instead of 32.

**Open.** In the remaining run the exit refused 31 streams, and in two others 47 and 54. We infer from those counts that its first test had confirmed only about 80% of its line. That errs on the side that P4 needs, and we left the estimator alone.

**A suspicion that is no false refusal.** At 70 new credentials a second, an independent model saw 7 to 12% of opens fail at two exits with `max_circuits = 60`; we saw 62 of 1,050. The client listed about 35 circuits, and the exits really had 120 open.
By reading, the rest are released circuits, which linger for 3 s so that their teardown overtakes no last cell. That rate needs about 210 slots, and with `max_circuits = 160` no open failed. We kept the wait, since it protects data, and documented it.
