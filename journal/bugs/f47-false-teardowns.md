# F47: false teardowns, and F52's gaps after faults

**Found by** the sweeps in [failover](../failover.md), and finding 26 of [the release's check](../promise-check-release.md).

## Fixed

**`fault-short-cuts`** had false teardowns in 3 of 4 runs on `6cee33f`, and gaps of 2.3 to 3 s. [Stall notices](../stall-notices.md) and
[moving transfers](../moving-transfers.md) describe the fixes. On seeds 31001 and 31002, on both kernels, it now has none, and gaps of at most 0.58 s.

**A client that was paused for 2 s tore a circuit down.** By the code, a process that wakes can run its timers before it reads the receipt that is waiting. Links checked for unread
input, and probes did not. A teardown now needs a second check, 20 ms after the first. `process_reads_its_input_after_a_pause_before_it_tears_down` fails without that.
The original run could not be repeated, so this cause is inferred.

**A download that began just after a stall notice was torn down.** We met this in `slow-client-uplink`. A sender of bulk cannot time its own probes, and relies on those of the receiver, which sends six instead of three.
The receiver chose that count at the notice, before the first bulk cell. It now decides when the fourth is due. `transfer_that_starts_after_a_notice_is_probed_for_longer_than_its_sender_probes` fails without that.

**`fault-idle-streams`** had eight false teardowns in each of the three runs that we examined, two for each client. A trace showed that they were its unused spares, and no circuit with streams.
After the pause, the middle holds 0.7 s of probes. The exit's own probe reaches the client through one such queue, but an exit did not probe a circuit that it had never used, and a receipt needs two.
It now does from 5 s after the handshake, until an `Extend` arrives. Any earlier, the client may lack the key, and would take the cell for a violation. So a younger spare can still be lost, which costs no stream anything.
Seeds 72001 to 72010 had no false teardown on either kernel. The tests are that scenario and `far_end_probes_a_spare_circuit_until_its_extension`.

## Open: a relay that falls to 1% of its rate

In `degraded-relay`, a middle's uplink falls from 20 Mbit/s to 200 kbit/s, and its FIFO of 100 ms becomes one of 10 s. Streams move within 0.8 s. The circuits that they leave
are then torn down, 10 to 17 a run, and the relay's neighbours sometimes wait over 1 s to write to it.

| Two runs each | False teardowns | Longest write wait, s |
|---|---|---|
| As it is | 11, 11 | 0.5, 0.9 |
| No stall notice while a link delivers old input, and no teardown without a notice | 10, 11 | 3.0, 1.8 |

With the change, links timed out instead of probes: the FIFO overflows, and single links deliver nothing for over 2.75 s. To its neighbour, such a link equals
one that was cut, for which P2 requires a teardown within 5 s. The link's round trip, which would earn an allowance, is known only after that silence. We see no timer that satisfies both, and removed the change.

## Fixed: a slow guard that is paused twice

See [uploads through a guard of 2 Mbit/s](n-pause-after-aborted-transfer.md).

## Open: P3 just after short cuts

`fault-short-cuts` adds 126 to 371 ms at p99, against 19 on `6cee33f`. Its only middle is cut for about 1 s, so every stream stalls on both of its circuits.
A trace of each cell that waited over 150 ms showed the cause. For 1.5 s after its links have recovered, the middle's uplink is full of low-rate cells, which wait up to 1 s. They are the
chats' backlog, the first flights of about 40 moves, and probes. Links leave TCP's backoff at different times, so the checker's 500 ms after a stream's own recovery do not cover it.

We guessed that the moves to an equally dead standby were the excess, and let low-rate streams move only to a standby that has answered, as transfers do. Five runs added 39, 135, 308, 782 and 852 ms.
That is no better, and costs every failover time, so we removed it. `fault-random-moves` adds 0.2 to 1.5 s in the same way.

A moved upload's first flight is now [256 bytes](n-shared-uploads.md). That did not help here: four runs added 193 to 721 ms, against 243 to 456 without it. One of them had a gap of 1.03 s.

Untried: fewer probes after a notice on circuits that share a link.

## What fills the middle in `fault-short-cuts`

We counted the low-rate cells that the ends received in the busiest 2 s of three runs: 0.8 to 1.2 MB, against 0.33 otherwise. Cells with only a probe or a receipt were 380 to 500 kB, and data for streams that had moved up to about 250 kB.
Before thinning the probes, we removed whole mechanisms to see the most that could gain:

| Variant, six runs | Added p99, ms |
|---|---|
| Unchanged | 21, 56, 232, 286, 425, 762 |
| No probe after a stall notice | 5, 5, 108, 135, 145, 223 |
| That, and no move to a standby that has not answered | 5, 6, 8, 111, 160, 493 |

Even without the probes that P2 needs, half of the runs miss P3. It stays **open**.
