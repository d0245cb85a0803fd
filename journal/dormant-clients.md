# Dormant clients

An unused client sent 19 packets a second, 3 to 4 GB a month, mostly the heartbeats of the two links that carry its spares. The target was under 0.5 a second after five minutes.

| Option | Verdict |
|---|---|
| Slower heartbeats on links with only spares | Not enough. Even after a [single fault](idle-circuits.md), a teardown within 5 s needs one in 2 s on each of two links, and an ACK for each of the guard's: 2 packets a second |
| Close the circuits only | Not enough by calculation: a directory download every 30 s alone is a third of a packet a second, and a guard that is down would still be probed |
| **Close the circuits, stop reconnecting, and download less often** | Below. A relay with an exhausted quota already pauses its downloads in this way |
| Also stop downloading | Not built. The lists would expire, and the client would not learn of a successor |

The first version (`8287016`) paused for 15 update intervals. One run in real time, on a testing network of five relays with a path of 120 ms, counted at the client's interface:

| | Packets sent a second | First fetch, ms |
|---|---|---|
| Unused and awake | 18 | 220 |
| Dormant, over 60 s | 0.63 | 406 |

All that remained was a download of 10 packets every 16 s. A testing network updates its lists every second, and a public one every 30 s or less often.
By calculation, a public network's dormant client therefore sends about 0.02 packets a second, plus the ACKs for larger lists. We did not measure that.
The links were still open when this client woke. Two minutes after its last circuit, a stream also waits for a TCP and a TLS handshake.

The pause is now 30 intervals, which is at most 7.5 hours, a third of a list's lifetime. In 95 s, a dormant client of a testing network then received three updates, and nothing on its links. At 10 packets each, that is 0.32 a second.

## What the first version lacked

- The alert `FinchwayDirectoryStale` fired for a dormant client. It now exempts any node whose metric `directory_paused` is 1, which replaces its condition on the quota.
- Open streams to a hidden service did not count as use, so their client would have stopped replacing failed links and following the directory. Every stream now counts.
- The spares for hidden services lasted 10 minutes, and would have kept the heartbeats running. They now last five.

In a run in virtual time, a service that had no visitor for 335 s answered the first fetch of a dormant client in 0.60 s, and later ones in 0.44 s. A dormant client's first fetch through an exit took 0.26 s, and later ones 0.14 s.

## Details

- **Only a ready client becomes dormant, and it stays ready.** Otherwise `/ready` would alarm after five quiet minutes, or a client that starts offline would never become ready.
  So an unused client that has no circuit keeps trying.
- **A failed idle link is not replaced.** A reconnect that fails would start the test of the local network, which contacts an authority.
- Downloads ask the guards first, as always. An authority is asked only if they cannot supply current lists. Meanwhile `status` can show that no list is current.
- A published service, a request for a link by a hidden session, and a reload count as use too.
- Clients of one process share their downloads, which slow down only when all are dormant.
