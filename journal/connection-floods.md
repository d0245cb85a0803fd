# A connection flood at a relay of unknown capacity

TLS handshakes bypass the scheduler, and were [paced](refusal-latency.md#tls-handshakes) only against a confirmed capacity.
`scenarios/connection-flood.toml` sends 1,000 connections a second for 10 s to a 10 Mbit/s guard that has never been
loaded. Its FIFO stayed full, 18,000 packets were dropped, links timed out, and chat's added p99 was 11-12 s.

## Options

| Option | Verdict |
|---|---|
| Pace at the starting estimate | Rejected earlier: a restarted gigabit relay would need 30 s for 3,000 links |
| Limit the handshakes in flight | Not built. A window that suits 10 Mbit/s is too small for a gigabit, and stalled peers would hold it |
| Let handshakes take the pacer's whole rate, as the estimator's load | Not built. Only links are probed, and a quiet relay writes to them once a second |
| **Pace at the estimate, and let a backlog start the [uplink test](uplink-test.md)** (c4ee035) | Chosen |

A relay without circuits does not pace: it has nobody to delay, and maybe no link to send padding on. A waiting handshake
reads the rate when its turn comes, so a backlog drains as fast as the estimate rises.

| Guard, 1,000 connections a second | Chat's added p99, ms | New connections |
|---|--:|---|
| 10 Mbit/s, before | 10,988, 11,606, 11,624 | p50 1.6-1.8 s, some never finish |
| 10 Mbit/s | 22, 23, 36 | A fifth are served |
| 10 Mbit/s, with ten downloads | 21, 25, 31 (before: 12,026) | The same |
| 4 Mbit/s, ten times its capacity | 42 | 4% are served |
| 1 Gbit/s | 11 | All are served, p99 170 ms |

The runs before the change failed the generator's lateness check by up to 9 ms, which is nothing beside their result.

## Refusals are not free

The first version still collapsed at 4 Mbit/s (15.5 s). A packet capture showed that a refused connection cost 399 bytes where
we charged 280: SYN-ACK, an ACK for each of the ClientHello's two segments, the alert, an RST for the unread ClientHello,
and another RST for the alert's ACK. Three changes, which we measured only together (79 ms):

- The listener turns `TCP_QUICKACK` off, which accepted sockets inherit. That saves one ACK.
- The ClientHello is read before the close, and the FIN shares the alert's packet. Four packets and 279 bytes remain. The
  price is a socket in `TIME_WAIT`.
- At ten times the capacity even those take half of the uplink. So half of their cost counts against the handshakes' share.
  Counting all of it would let seven times the capacity lock everybody out.

From about 18 times the capacity the refusals alone fill the uplink, by calculation. The kernel sends half of those bytes unasked.

## 300 handshakes a second instead of 250

Handshakes without ML-KEM were charged by the size of a padded ClientHello. The excess raised the measured capacity to 11.5-12
Mbit/s, and the rate with it. The relay now polls the handshake once, which writes its reply, and charges what `TCP_INFO` reports.
With X25519 alone and 500 connections a second for 20 s, it served about 4,800 in each of two runs, and its estimate ended at 9.9
Mbit/s. Those ClientHellos were not padded, but their size no longer enters the charge.

## Still open

- During the first half second nothing is refused, because the uplink may be fast. Connections from that time are refused after
  1.5 s. They are over 1% of a 10 s flood, so its refusal p99 is 1.3-1.5 s. Later refusals are immediate.
- Endpoints do not test their uplink. With circuits open and no `bandwidth_rate`, one accepts 100 connections a second until its
  traffic raises the estimate.
