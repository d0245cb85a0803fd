# A test of a recovered line ended as it began to succeed

**Found by** CI, which once failed `stale-capacity:endpoint` with two workers (J9). Seed 34 of six repeated it on Linux 6.12: an endpoint whose line had risen from 3 to 30 Mbit/s refused 61 users until the end of the run.

**Cause.** The padding first saturates the old rate, so the endpoint recorded a saturated rate of 400 kB/s. As the capacity then rose beyond 570, that value lay under 70% of it, and counted as a line that had slowed.
The rate by which circuits are admitted fell back to it, so the test saw no growth, and stopped. Only a whole second at a higher throughput could have ended the saturation.

**Fix.** Acknowledged traffic at 130% of the saturated rate ends it within 0.2 s.

**Result.** That seed and seven others admit every user within 3.6 to 4.4 s, with 65 to 87 refusals instead of 88 to 141.

**Test.** `short_burst_at_a_higher_rate_ends_the_saturation`.

Cost: not measured. By the code, a burst of 0.2 s at 130% of the saturated rate also ends a true saturation.
