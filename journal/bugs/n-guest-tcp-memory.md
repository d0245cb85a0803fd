# `cross-traffic-300` stalled in virtual time

**Found by** a sweep of all scenarios. `cross-traffic-300` had a gap of 5.5 s, and `cross-traffic-300-pinned` one of 3.2 s with 189 false teardowns. Both had passed in 0.1.0, in real time.

**Cause: the test network's.** The relays used under a third of their lines, so we suspected their estimates. A trace showed them right, and the input collapsing on several relays at once, 1 to 4 s into the load.
All network namespaces share `tcp_mem`, which Linux derives from the machine's memory. In a guest of 4 GiB, pressure starts at about 250 MB, and the load generator alone keeps 128 KiB unsent for each of 1,200 or 1,800 transfers.

**Fix.** The guest sets `tcp_mem` to 2 GiB. The daemon is unchanged.

| Same daemon, seed 52001, Linux 6.12, one run each | Added p99, ms | Longest gap, s | Mbit/s |
|---|--:|--:|--:|
| `cross-traffic-300`, before | Within the bound | 5.46 | 25 |
| After | 15 | 0.48 | 114 |
| `cross-traffic-300-pinned`, before | 79 | 3.15 | 22 |
| After | 7 | 0.45 | 116 |

A guest of 24 GiB with its default limits passed shortened runs too.

**Test.** Only those scenarios, which take minutes and are not in CI.
