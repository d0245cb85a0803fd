# The sweep behind the figures of 0.2.0

## The third batch

[The tables](../docs/performance.md) come from `9795783`, with seeds from 7001. The only later daemon commit, `c449cec`, lengthens one timeout of an endpoint.
The exceptions are the 640-relay network and `unequal-relays` (`4d278c7`), the ten other seeds of `bloated-client-line`, Chromium, and the directory's size.
The batch followed the rewrites of [the uplink's controller](queue-model.md), [the downlink's](downlink-estimator.md) and [servers' windows](server-windows.md).
It was stopped during its twentieth seed.

| Added p99 on 6.1 and 6.12, ms | `21d9a33` | `9795783`, first nine seeds |
|---|---|---|
| `symmetric-50` | 10, 8 | 5.8, 6.0 |
| `symmetric-50:200` | 15, 12 | 5.7, 5.3 |
| `symmetric-50:uploads:fq_codel` | 35, 23 | 7, 8 |
| `many-links:cake` | 37, 35, with gaps | 23, 26 |
| `surge` | 100, 67 at 12.2 Mbit/s | 17, 23 at 8.8, 10.2 |
| `slow-client` | 419, 280 | 25, 24 |

What it showed:

- **A third kernel behaves differently again.** On Linux 6.18 the idle p99 of `symmetric-50` is 97 ms, against a median of 77, so its added p99 of 2 ms means
  nothing. On 7.3 the same binary had 77 and 82. Real-time rows are not corrected by 0.1.0's idle p99.
- **`slow-client` still collapses rarely** (seed 7002 on 6.1: 949 ms). The FIFO overflowed as the load began, drained to 180 ms, filled again, and emptied only after 27 s.
  We suspect that the 5 s window of the base delay absorbed the queue, which then drained by the 3% margin alone. The slow client alone did not reproduce it in 21 runs; three more were stopped unfinished.
- **Busy relays are worse in real time.** `busy-middle:symmetric` fills 94% of its line in place of 86%, but adds 10, 38 and 60 ms in place of 11. [The exit](server-windows.md) regressed further.
- One real-time run of `client-duplex` had a gap of 2.7 s, and one virtual run of `many-links` a write wait over 1 s. Neither is traced.
- With 40 downloads and 40 chats on symmetric 10 Mbit/s lines, the runs that measured CPU moved 5.6 Mbit/s against Tor's 6.8.
- Single downloads fell from 89 to 70-80 Mbit/s, though the kernel changed too. One late cancellation took 8.2 s.
- Browsing on symmetric lines was not measured again. In the first batch it missed with a slow guard (4.4 s for 5 MB, 50 ms for small messages) and a slow exit (feed 1.34x).

## The earlier batches

The latency rows, the random networks and `unequal-relays` came from a second batch on `21d9a33`, with seeds from 6001.
Its time limit left 16 to 19 of 20 seeds for `idle-streams` and `slow-relays`, and 6 or 7 of 8 for `unequal-relays`.

Everything else, including `typing-1000`, the README's headline and all of Tor's figures, came from a first batch on `acbc30b`, with seeds from 5001. The exceptions were the 640-relay network
(`d0f2fcb`), the late cancellation (`0ee1eb4`), Chromium, and the directory's size. The daemon commits after `acbc30b` fix faults
that this batch or the promise check showed, and were tried on a few seeds each.

## What the first batch showed

Tuning had used few seeds, mostly on Linux 6.12. Twenty fresh seeds on both kernels showed two things that this hid.

- **Linux 6.1 is much worse wherever servers send into a full downlink**: `symmetric-10` adds 92 ms against 17, and `unequal-relays` breaks P4 in
  18 of 20 runs against 3. With only uplinks shaped, the kernels agree within 1 ms.
- **Medians hide rare collapses.** `asymmetric-exit` has a median of 11 ms on 6.12 and a worst run of 312.

The second batch followed `e85b2c7`, which keeps the kernel from autotuning a server's window. `symmetric-10` on 6.1 then added 19 ms, the worst run of
`asymmetric-exit` 23, and `unequal-relays` kept P4. But `slow-client` added 280 to 419 ms, and 1,041 in real time, and `many-links:uplinks` broke P4 in 3 of 40
runs, where it had in none. We have not isolated which of the later fixes did that.

## Worse than 0.1.0

| Case | 0.1.0 | `acbc30b` | Note |
|---|---|---|---|
| `slow-client`, added p99 | 25-37 ms | 110-240 | Announced rates replaced the in-flight cap |
| `saturated-path`, added p50 | under 2 ms | 3.2 | Probably the tick, at three hops. The p99 is equal and goodput higher |
| `failover-no-fault:jitter`, added p99 | 24 ms | 68 | Same batch |
| `failover-no-fault:loss`, longest gap | 0.4-0.5 s | 1.1 | Same batch |
| `cold-wake`, added p99 | 29 ms | 71-103 | |
| `cpu-bound`, Gbit per CPU-second of middle and exit | 5.8, 4.4 | 4.0, 2.4 | Different guests. Alternating on one guest at `226742c`: 3.3-3.5 against 3.0-3.2, and 3.0 against 1.8-2.4 |
| `busy-quiet`, cores | 0.11-0.14 | 0.23 | Heartbeats every 0.8 s in place of 1.25 |
| `symmetric-50`, cores of three relays | 0.44 | 0.48 | Same batch, so the tick's gain is spent elsewhere |
| Loopback, 10,000 opens | 1.3 s | 1.8-1.9 | Alternating on one guest. Transfers take up to a fifth longer |

## Other checks

- One million [seeded engine cases](engine-simulation.md) passed.
- The `data_path` fuzzer ran for an hour at `d057825` (115,338 inputs), and the seven other targets for ten minutes each at `8bc39dd`.
  They found only a stale assertion in the `onion` target.
- `reply_is_complete_although_the_server_leaves_part_of_the_request_unread` failed once, in a whole suite on a busy machine, and its message was not kept.
  It then passed 81 times alone. The cause is unknown; it may be the rare truncation that [ingress](ingress.md) lists for distant servers.
