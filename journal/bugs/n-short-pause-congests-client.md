# One short pause congested a client's uplink for minutes

**Found by** an independent model's test of the core. A client behind 1 Mbit/s had 100 to 150 nearly idle sessions. After a middle's pause of 1.5 s, exchanges took up to 20 s, and the client discarded thousands of circuits.

**Cause.** The standbys through the silent middle were replaced at once, which queued about 0.3 s on the uplink. That stalled other circuits, and three kinds of repair then each kept the line full:
races for a third circuit, moves, and the six probes that follow a late round trip. The backoff needed a timeout, and there was none.

**Fix.** Eight stalls in 3 s with no guard or middle in common, while the uplink has a queue, start the backoff. The client then builds nothing for a stall, sends no comparing probes, and delays moves by 4 s.
A silent guard or middle still moves its streams at once.

`pause-many-sessions` in virtual time, each step on top of the previous one, in 3 to 5 runs of 30 s:

| Variant | Median excess, s | Slowest, s | Moves | Recovery, s |
|---|--:|--:|--:|--:|
| Before | 2.0 to 2.3 | 16 to 18 | 906 to 971 | Never |
| No third circuits after three of them, and moves 0.5 s later | 1.2 to 1.3 | 3.2 to 4.9 | 931 to 1,217 | Never |
| Moves 4 s later | 1.1 to 1.2 | 2.6 to 3.2 | 480 to 505 | Never |
| No comparing probes | 0 to 0.35 | 0.4 to 1.3 | 24 to 333 | 0 to 19 |
| **Started by stalls instead of third circuits** | 0 | 0.3 to 0.7 | 22 to 31 | 0.1 to 1.9 |

We had expected the builds to be the whole load. With none at all, and few moves, the uplink stayed 90% full: by calculation the probes alone are 90 cells a second.

**Tests.** That scenario, which never recovered without the fix, and `many_stalls_behind_a_slow_uplink_move_only_streams_with_a_silent_relay`.

Cost: for 12 s after such stalls, a real fault is left only after its missed heartbeat, a double fault after the teardown, and a relay that is merely slow not at all.
