# Two slow clients make an idle guard delay or refuse others (open)

**Found by** an independent model's test of [a fix that made it worse](n-slowed-relay-keeps-estimate.md). It is older than that fix.

**How it shows.** In `slow-clients`, two clients fill their downlinks of 1 Mbit/s through a guard of 100 Mbit/s. Of eight virtual runs, four added up to 197 ms to a third client's chat, five had a gap of up to 1.6 s, and three had failed streams.
We did not check whose streams those were.

**Cause**, by reading. A queue on two links counts as the uplink's, and a third link without delay is only averaged in.

**No fix has been tried.** An undelayed link could veto the finding, and links to one address could count as one. Behind fq_codel, though, a quiet link has no delay even when the uplink is full.

**Test.** `slow-clients` is an expected failure.
