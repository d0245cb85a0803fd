# A table that compares Finchway with plain TCP

Thousands of random faults missed F1 to F14, because no test had a slow reader, a peer that had closed its socket, or a wait of minutes.
`tcp_parity` in the end-to-end tests has them all. It is slow, and `.ci/run` runs it.

## Rows

Five interfaces (plain TCP, SOCKS5, CONNECT, plain HTTP, `connect`), exit and endpoint, both directions, four endings of the sender and four readers make
320 rows. They run side by side, three times: with no fault, with each guard and middle paused and killed in turn, and with a 100 s outage. Eight lengths
from 100 bytes to 9 MB rotate, so that each direction, ending and reader meets them all. The full product would move 16 GB.

A paused reader waits 355 s, so the kernel's 340 s limit for a closed socket really expires, and a run takes 6 minutes. `tcp_rto_max_ms` would shorten
that, but only from Linux 6.15. The outage pauses the guards and the authority, which needs no privilege, but leaves their kernels acknowledging.

"Whatever plain TCP delivers" is a race if a sender resets with bytes in its own kernel. So a sender closes or resets only once its next hop has acknowledged
everything. Then plain TCP must deliver every byte, which its rows assert, and so must Finchway. The client must also log no failed stream.

## Results

| Code | Failing rows of 320: no fault | Relay faults | Outage |
|---|---|---|---|
| Before the fixes | 82 | 82 | 134 |
| After | 0 | 0 | 0 |

No plain TCP row failed. The last six runs, three at a time on four cores, all passed, in 373-380 s.

## What it found in the fixes

- With relay faults, the client logged "every usable exit is unreachable" for 4 or 5 streams, in 5 of 5 runs. Their far ends had closed them, and they only waited for a
  paused reader, but the pool still tried to resume them. The data path now tells it so.
- In 2 of 7 outages, `connect` gave status 1 for a whole reply. The outage had delayed its FIN until the server's closed socket had expired, which then answered with a reset.
  The far end no longer counts that as a failure. We first tried to decide it at the client, from "only the FIN is unacknowledged". That failed its own test, since a small
  acknowledgement may wait for 10 s, and a reset does not carry it.
- One failure was the table's own: a half-closing server closed its socket with unsent bytes, which its kernel discarded after 340 s.

It missed a [reset after a complete HTTP response](f07-plain-http-data-before-reset.md), which only some lengths show.

## Real programs

`real_transfers` runs 18 transfers of 16 MiB with curl, ssh and rsync beside 8 downloads, through relays of 40 Mbit/s. Every few seconds a guard or middle is killed, or paused and then killed.
