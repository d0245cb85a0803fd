# A link that has seen a paused machine times out late

**Found by** the [runs with real machines](../network-time.md), in which some machines were paused for 10 s and others cut off 7 s later. Teardowns took up to 13 s at 640 relays, and 35 s at 6,500, where P2 allows 5.
No byte was lost. The simulated machine faults had never shown it: they stop the daemons, whose kernels keep acknowledging.

**Trace**, at 640 relays. A client requested a circuit on a link 1 s after the pause had ended, and the link worked for 6 s. Its machine was then cut off. Its other link timed out after 2.7 s, and this one after 13.2 s.

**Cause, inferred.** A link waits 16 s longer for each second by which TCP's smoothed round trip exceeds 1.1 s, so that it survives a line with seconds of queue. 13.2 s corresponds to a round trip of 1.7 s, and 35 s to 3.1 s.
A paused machine delays packets instead of dropping them, which gives TCP a sample of several seconds. Each later sample removes an eighth of that, and an idle link has fewer than two a second.
We did not record the socket's round trip, nor confirm that the guard was on the paused machine.

**Open, without an attempt.** The allowance should end once a write has been acknowledged promptly. Links between relays already time their acknowledgements, but clients' links do not, and those need the allowance most.
A circuit's probes have the same allowance, from their own mean round trip, so they need the same repair.
A test needs a fault that holds a host's packets and releases them later, which the harness lacks.
