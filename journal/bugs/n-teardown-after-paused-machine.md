# A link that has seen a paused machine times out late

**Found by** the [runs with real machines](../network-time.md), in which some machines were paused for 10 s and others cut off 7 s later. Teardowns took up to 13 s at 640 relays, and 35 s at 6,500, where P2 allows 5.
No byte was lost. The simulated machine faults had never shown it: they stop the daemons, whose kernels keep acknowledging.

**Trace**, at 640 relays. A client requested a circuit on a link 1 s after the pause had ended, and the link worked for 6 s. Its machine was then cut off. Its other link timed out after 2.7 s, and this one after 13.2 s.

**Cause.** A link waits 16 s longer for each second by which TCP's smoothed round trip exceeds 1.1 s, so that it survives a line with seconds of queue. 13.2 s corresponds to a round trip of 1.7 s, and 35 s to 3.1 s.
A paused machine delays packets instead of dropping them, which gives TCP a sample of several seconds. Each later sample removes an eighth of that, and an idle link has fewer than two a second.
A connection whose handshake meets the pause is worst, because its first sample is taken whole.

**Reproduction.** We had thought that the harness needed a new fault. It did not: the delay line keeps a node's packets in order, so a delay of 10 s for one second holds all of them.
`fault-after-held-packets` does that to a paused guard, and cuts it off 5 s after the release.

| Seeds 1 to 5, Linux 6.12 | Slowest teardown |
|---|---|
| Allowance from TCP's smoothed round trip | 12.3 to 16.1 s |
| From the least of that and the delays of the last two confirmed writes | 2.5 to 2.7 s |

**Fix.** The allowance is for a standing queue, which delays every write. Links between relays already noted when TCP had acknowledged a write; now clients' links do too, at the cost of one `ioctl` about every 0.4 s.
One prompt confirmation ends the allowance, and one late one does not start it. A new link has no confirmations, so its handshake's round trip counts until the first.

**Cost, not established.** A queue that appears at once earns its allowance later. A sudden delay of 2 s on a client's line caused 14 false teardowns on each of two seeds, against 10 and 3 before.
In `bloated-client-line`, whose queue grows gradually, two of three runs had one, against three of four.

**Not chosen.** Reading the time of the last ACK at the deadline costs no periodic call, but needs a history of writes, and a peer whose output alone is cut keeps that time recent.

**Probes needed no repair**, contrary to our first guess: their mean ignores a late sample unless three stalls in a row confirm it.
