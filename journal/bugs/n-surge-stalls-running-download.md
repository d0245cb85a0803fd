# A surge of first requests stalls another client's download (open)

**Found by** an independent model's test of [the fix for split requests](n-surge-splits-request.md), which caused it.

**Symptom.** At a privileged exit with a downlink of 10 Mbit/s, one client sends 300 first requests for 60 kB. Another client's running download has a gap of 6.2 and 7.7 s, against 1.1 and 2.3 s before that fix.
The host was overloaded in all four runs. Chat is unharmed, and nothing lasts after the surge.

**Cause, by reading.** A first request now keeps its window, so it takes a lease of a whole first flight, and requests precede turns. Late turns keep 12% of the line.
Each answered request joins those turns, so the earlier download shares that 12% with hundreds of others.

**Why the fix stays.** Without it, servers reset requests and lose early replies, and data comes before P4.

**Not tried.** A larger share for late turns would delay the last first bytes by the same factor. It seems better to give the surge's transfers no turn until the requests that were held with theirs have left.
They wait about that long already. But that wait needs a bound, or an exit with a lasting backlog of requests would starve every new transfer.

**Test.** `running_download_moves_every_second_during_a_surge_of_first_requests` is expected to fail. In that model, the download first stalls in the fourth second.
