# Comparing with Tor

We ran two full series with Tor 0.4.9.11 on the same scenario files: the first at 32cbae1 on 4-vCPU
guests, the second at 588cb62 on 8-vCPU guests. [Performance of 0.1.0](performance-0.1.md) has the second. This entry records
how we kept the comparison fair, and what it does not show.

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
299-308 ms. We report the three runs of each series as they came, and the tenfold target is therefore missed
under cubic. Under bbr tuned Tor is steady, and the target is met.

## Which runs count

| Option | Effect |
|---|---|
| All runs | `cross-traffic-30` adds up to 530 ms on four vCPUs, which measures the guest |
| Repeat until the targets pass | Selects on the result |
| Exclude by the emulation's own lateness, repeat once, and show the worst excluded run | The first series. The 4 ms bound was set before the first run |
| Repeat nothing, print every run, and mark the invalid ones | The second series |

The first rule excluded 60 of 216 Finchway runs, and would have excluded 54 of Tor's 116. It is not
neutral, since a sender that bursts also made the old delay line late. With a
[faster delay line](network-emulation.md#why-it-ran-late) and larger guests, the counts are 19 of 260
and 20 of 156. Noise below the bound still matters: the two runs of `cross-traffic-1` with 2.5-3.1 ms
of lateness added 37 and 43 ms, and the four with 0.7 ms or less added 6-8. We did not tighten the
bound after seeing that.

Added latency can flatter Finchway too. One change raised the idle p99 from 69 to 78 ms, and the added
p99 of a run fell to 0.7 ms, below its added p50. The tables therefore also give the loaded p99 over the
bare path.

After the second series, 23bd376 removed a rule that affects only relays with hundreds of waiting circuits,
and we ran those six scenarios again. The new runs replace the old ones whichever way they came out. The old
added p99, in ms:

| Scenario, at 588cb62 | cubic | bbr |
|---|---|---|
| `saturated-path-200` | 7, 22, 6 | 11, 14, 8 |
| `cross-traffic-300` | 10, 45†, 8 | 22, 14, 11 |
| `cross-traffic-300-pinned` | 11, 17†, 14† | 10, 9†, 15† |
| `typing-1000` | 8, 11, 64† | 12, 20, 7 |
| `typing-burst` | 32, 42, 40† | 31, 18, 38 |
| `typing-churn` | 8, 17, 8 | 24, 8, 26 |

In one valid run of `cross-traffic-300-pinned`, refusals took 46 ms at p99. All six new runs of that scenario
are invalid because the load generator was 12-69 ms late; we have not traced that.

## Starting a private Tor network

| Attempt | Result |
|---|---|
| Restart the relays after the first consensus | About 60 s to start |
| Also copy the authority's cached documents to every node | About 12 s, but 4 of 136 networks found no path |
| Guarantee the Stable and Fast flags, and wait only for a relay's `enough_dirinfo` message | 10 of 39 runs gave no report. Tor omits that message when it passes the stage quickly |
| Accept any later stage too | 80 of 80 started |

## Unexplained

In `client-uplink`, and in some other runs with uploads, Tor stalled for up to 20 s. In the run that we
examined, the client sent nothing for 7 and then 10 s, with an empty FIFO, no unsent bytes and no
drops. A later run under observation did not stall (added p99 58 ms, tuned). We do not know whether
the cause is Tor or our private network, and claim nothing from those figures.

## Random scenarios

`testnet random` draws three to nine relays, asymmetric links, FIFOs of 20-1,000 ms and mixed traffic.
Seeds 1 to 14 guided tuning: their worst added p99 fell from 936 ms to 80 ms between the first two
sweeps. Seeds 101 to 112 ran only for the first series, and three of eleven valid runs missed 50 ms, while
the named steady scenarios, which we tuned on, all stay under 30 ms. That gap is the best estimate
we have of overfitting.

The second series drew new seeds, 900 to 909, and ran each six times. Four missed 50 ms at least once, and
the worst run added 103 ms, where seed 101 had added up to 5.5 s. In every one of these misses the
longest sampled queue is a relay's downlink: 25-74 ms at p99, against at most 28 ms in any uplink. A relay
still has no estimate of its downlink, and paces what it invites by the rate of its uplink.

One run of seed 909 broke the progress promise, with a pause of 5.0 s. We ran that seed 108 more times,
and five runs had a pause of 1.6-3.9 s. All five were at the one exit of three whose server is 48 ms away,
on a stream that had been fast and then slowed down. Its shrunken receive buffer had probably dropped
segments: in a similar scenario, the server's sockets showed 20-36 lost segments behind a closed window,
and a timeout that had backed off to 2.1 s. With b4c8f18, no pause in 96 runs exceeded 0.75 s.

That fix has a cost, which we saw only because we ran four scenarios again.
[Destination windows](destination-windows.md) has its correction.

| Added p99, ms | Before b4c8f18 | After |
|---|---|---|
| `exit-downlink` | 52, 45, 57, 52, 55, 51 | 134, 108, 65, 131, 146, 53 |
| Seed 900 | 70, 66†, 44, 62, 75, 78 | 90, 73, 105, 137, 130, 92 |
| `saturated-path` | 10, 6, 10, 11, 7, 35† | 17, 6, 9, 8, 19, 11 |
| `typing-burst` | 27, 31, 40, 27, 29, 22 | 23, 14, 34, 21, 26, 29 |
