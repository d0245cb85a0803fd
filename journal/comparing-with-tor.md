# Comparing with Tor

The tables in `docs/performance.md` are from commit 32cbae1, with Tor 0.4.9.11 on the same scenario
files. The ten-vCPU cross-traffic runs are from 1d1373d. This entry records how we kept the comparison fair, and what it
does not show.

## Added latency is the wrong number for Tor

We expected to compare added p99 with added p99. Idle Tor is 47-57 ms above the bare path at the
median, probably from its scheduler's tick and Nagle's algorithm, and load partly hides that. Tuned
Tor's added p99 on saturated-path was negative in several runs, down to -49 ms. So the tables give
absolute loaded latency too, and the tenfold target is judged on the loaded p99 over the bare path.

## Tuned Tor has no single result

Under cubic, its goodput on saturated-path ranged from 17.5 to 40.2 Mbit/s over our runs, and its
latency followed: a loaded p99 of 135-150 ms when it moved 36 Mbit/s or less, and 180-320 ms when it
filled the link. Our explanation, which we did not confirm: with `KISTSockBufSizeFactor 0` a socket
rarely looks limited by its congestion window, so the window stays wherever earlier traffic left it.

We could have compared against the runs that fill the link, or against the design prototype's
299-308 ms. We report the last three runs as they came, and the tenfold target is therefore missed
under cubic. Under bbr tuned Tor is steady, and the target is met.

## Which runs count

| Option | Effect |
|---|---|
| All runs | `cross-traffic-30` adds up to 530 ms on four vCPUs, which measures the guest |
| Repeat until the targets pass | Selects on the result |
| Exclude by the emulation's own lateness, repeat once, and show the worst excluded run | Chosen. The 4 ms bound was set before the first run |

This excluded 60 of 216 Finchway runs. The rule is not neutral, since a sender that bursts also makes
the delay line late: nearly every run of `typing-burst` was excluded, so we list it as a miss. The same
rule would have excluded 54 of Tor's 116 runs. We kept those, because lateness of some milliseconds, or tens
under bbr with 200 downloads, is small beside Tor's hundreds. It does count against Tor.

## Starting a private Tor network

| Attempt | Result |
|---|---|
| Restart the relays after the first consensus | About 60 s to start |
| Also copy the authority's cached documents to every node | About 12 s, but 4 of 136 networks found no path |
| Guarantee the Stable and Fast flags, and wait only for a relay's `enough_dirinfo` message | 10 of 39 runs gave no report. Tor omits that message when it passes the stage quickly |
| Accept any later stage too | 80 of 80 started |

The third attempt cost the Tor runs that are missing from the single-download table. Tor's runs of
`cross-traffic-1`, `home-relay`, `client-*`, `jitter`, `route-change`, `greedy-flow` and `typing-burst`
predate ef59572, so their idle p99 may be too high and their added p99 too low.

## Unexplained

In `client-uplink`, and in some other runs with uploads, Tor stalled for up to 20 s. In the run that we
examined, the client sent nothing for 7 and then 10 s, with an empty FIFO, no unsent bytes and no
drops. A later run under observation did not stall (added p99 58 ms, tuned). We do not know whether
the cause is Tor or our private network, and claim nothing from those figures.

## Random scenarios

`testnet random` draws three to nine relays, asymmetric links, FIFOs of 20-1,000 ms and mixed traffic.
Seeds 1 to 14 guided tuning: their worst added p99 fell from 936 ms to 80 ms between the first two
sweeps. Seeds 101 to 112 ran only for the final table, and three of eleven valid runs missed 50 ms, while
the named steady scenarios, which we tuned on, all stay under 30 ms. That gap is the best estimate
we have of overfitting. These paths can cross eight shaped queues, and we have not split their delay by hop.
