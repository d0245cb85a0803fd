# A burst of sessions that fits was refused

**Found by** an independent model's comparison with 0.3.0. A few hundred low-rate sessions started together at a saturated middle. Half waited over 2 s for their first byte, and some failed.

**Cause.** The pace of starts followed the uplink's use, which bulk keeps at 100%, although the scheduler protects that direction.

**Fix.** While the starting circuits fit the uplink, the pace follows the faster direction. [The design](../bursts-that-fit.md) has the options and costs.

**Result.** In `chat-crowd`, the slowest exchange takes 0.6 to 0.8 s instead of 3.5 to 7.5, as long as without downloads. If the sessions start within 1 s, it takes 0.25 s.

**Tests.** `chat-crowd`, `a_full_uplink_beside_a_fast_downlink_admits_a_burst_as_far_as_it_fits` and `the_builds_of_a_burst_cause_no_final_refusal`.

**Open.** If bulk fills the downlink too, the last session waits 4.5 s (`chat-crowd:admitted:symmetric`).
