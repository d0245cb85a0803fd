# Another program's short upload limits a client's downloads

**Found by** an independent model's test of [the fix for slow uplinks](n-slow-client-uplink.md), which introduced it. **Fixed.**

**How it showed.** After a Reno upload of 1.5 s on a 5 Mbit/s uplink, two downloads fell to 5-20% of their rate in nine of nine runs. Most recovered after about 6 s. Two stayed at 120 of 1,100 kB/s until the end of the run, up to 26 s.
Four runs of the earlier daemon and four without the upload kept their rate. No byte was lost.

**Cause**, from the code. When the uplink has a queue, `InputLimit` takes the client's peak output for the line's capacity, although that is only its ACKs. It recognizes a foreign queue after five intervals at half the output, when a short upload has ended.

**A failed attempt.** We kept the highest output that six intervals in a row had carried without a queue, and set no new limit below 1.5 times that. One of two runs of the case kept its rate. The other still fell to 14%, and we did not trace why.
We discarded it: it would also ignore the real queue of a slow uplink that was already two thirds full.

A trace showed a second cause. At the limit the output was 5 kB/s, which yields under three delay samples an interval, so even a lasting queue was never recognized as foreign.

**Fix.** The failed attempt had the right evidence, but trusted it for ever. It is now a presumption that a retest can refute.

- A queue that begins at no more than 1.3 times an output that had none is ignored for 2.4 s. If it lasts, its limit ends with it. If it then returns within 2 s, it is the client's own.
- A download that *starts* in a foreign queue has no such evidence. If its first limit cuts the output to a quarter of the peak, the limit grows after 2 s instead of 30, and falls back at the first sample over 10 ms.
- Delayed samples carry over until there are three. A peak below 12 kB/s sets no limit, so the floor is 36 kB/s.
- Retransmissions no longer count as output.

| The independent script, in real time: kB/s in each 2 s from the upload's start | Before | After |
|---|---|---|
| 1.5 s | 345, 65, 211, 536, 975 | At least 93% of the earlier rate, in three runs |
| 4 s | | 1,072, 605, 1,183; a second run was alike |
| 1.5 s, as the downloads start | | 470, 135, 238, 446, 840, 1,108; likewise |

**A wrong turn.** At first every first limit grew early. Behind a true 512 kbit/s uplink, 30 downloads then reached 95% of it without one delayed sample, and the next burst of probes queued 60 to 80 ms.
P3 failed in 4 of 30 runs. There the limit leaves over 40% of the peak output, against 16% after a foreign queue, which gave the condition above.

**Cost.** The last row. An uplink that becomes slower keeps its queue for 3 s longer.

**Tests.** `downloads_recover_soon_after_another_programs_short_upload` was the expected failure. Four more in `input_limit.rs` cover other durations, the start, a slower uplink and the floor.
