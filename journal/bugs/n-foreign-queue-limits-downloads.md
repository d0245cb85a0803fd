# Another program's short upload limits a client's downloads

**Found by** an independent model's test of [the fix for slow uplinks](n-slow-client-uplink.md), which introduced it. **Open.**

**How it showed.** After a Reno upload of 1.5 s on a 5 Mbit/s uplink, two downloads fell to 5-20% of their rate in nine of nine runs. Most recovered after about 6 s. Two stayed at 120 of 1,100 kB/s until the end of the run, up to 26 s.
Four runs of the earlier daemon and four without the upload kept their rate. No byte was lost.

**Cause**, from the code. When the uplink has a queue, `InputLimit` takes the client's peak output for the line's capacity, although that is only its ACKs. It recognizes a foreign queue after five intervals at half the output, when a short upload has ended.

**A failed attempt.** We kept the highest output that six intervals in a row had carried without a queue, and set no new limit below 1.5 times that. One of two runs of the case kept its rate. The other still fell to 14%, and we did not trace why.
We discarded it: it would also ignore the real queue of a slow uplink that was already two thirds full.

**Why the limit stays.** Without it, chat took 2 to 3.6 s behind a slow uplink, which breaks P3.

**Test.** `downloads_recover_soon_after_another_programs_short_upload` is the expected failure.
