# The headline number, and what counts as recovered

## The problem

*Added p99* subtracts the idle p99 from the loaded one, so whatever is slow when idle lowers it. `demo` printed -10 ms. Three more cases:

| Case | Added p99 | What a user saw |
|---|--:|---|
| `impaired-links:wifi`, two runs of one seed | -163 and 1 ms | The second had a p99 66 ms over the idle median. The first had an idle p99 of 322 ms on a path of 75 |
| An earlier prototype's lossy Wi-Fi | 7 ms | 182 ms over the idle median |
| That prototype with unequal paths | -57 and -55 ms | |

The report also left out every exchange that a fault had hit, and `network.all_flows` left out a flow after its first move. After one outage of the
prototype it had 2,277 samples instead of 4,460. `latency_recovery_seconds` allows the idle p99 plus 50 ms and ignores goodput: after an exit's downlink has fallen to a tenth for 5 s, it reads
0 s while downloads stay at 0.56 of 11.2 Mbit/s for good.

## The headline

| Option | Outcome |
|---|---|
| Keep added p99, and add the rise of the idle p99 over a baseline binary | Sweeps already do. It needs a second variant, and does nothing for a tail that both have |
| Subtract the idle median of all flows | Describes only the longest path where paths differ |
| **Subtract each flow's own idle median** | Chosen. A fetch has a new path each time, so fetches share one median |
| Subtract the bare path | Not available with emulated peers, on several machines, or where clients choose their paths |

The remaining way to lower the excess is a slower idle median, so it has to be within 2 ms of the bare path. We first made that a default check, after running the idle phase
of 26 scenarios once on Linux 6.12. Of the 23 with a bare path, 20 were within 1 ms and `symmetric-line` at 2.7. `slow-relays` was at 212 and `symmetric-uploads` at -67, which looked like bugs and are
not: their clients choose among unequal relays, while the bare path takes them in turn. So the default skipped such scenarios. It then failed one whose greedy low-rate load also runs in the
idle phase, and would have changed the exit status of users' files likewise. It is now a target of the main scenarios and of those that extend them, and CI requires it of `symmetric-50`.
The busy scenarios have no bare path, and bound their idle median by the configured delay plus 4 ms.

The headline covers every scheduled exchange, and a failed one is infinite. A sweep of a scenario that kills an exit therefore prints `inf`, which is true.
We considered leaving faults out, as P3 does, and kept that as `undisrupted_excess_p99_ms`. P3 is still checked with added p99, so no earlier check changed.

## Recovered

The definition is 90% of the earlier goodput, a p99 within 10 ms of the earlier one, and new streams admitted, until the end. The report has each part and their
maximum, because one infinite number would not say which part failed.

- **Earlier** is the time before the first change, not before the latest one: a change that ends a fault would otherwise be compared with the fault. A change
  that precedes all load only sets the network up. Goodput uses the second half of that time, since the transfers' start would lower the bar.
- Goodput is averaged over sliding windows of 5 s, and the last window below 90% counts, so a relapse postpones the recovery. A window may hold 0.5 s without any
  goodput, so the figure can be that much early. We tried no other length.
- A scenario with only chat has a fixed load. There, goodput is the share of the exchanges that complete within 5 s.

One run each, on Linux 6.12, before any fix of these failures:

| Scenario | `latency_recovery_seconds` | Goodput | p99 |
|---|--:|--:|--:|
| The exit's downlink falls to a tenth for 5 s | 0 | never | 0 |
| Guards behind one shared line, which falls to a tenth for 5 s | 43.6 of 44 | never | never |
| The same without the fall | 0 | 0 | 0 |
| Six relays of 4 Mbit/s, whose middles fall to a tenth for 10 s | 3.4 | 5 | 3.4 |

## Real time against 0.3.0

The README's result dated from 0.3.0, so we measured it again. Release builds of `e4d9536` (0.3.0) and `285fd2f` ran alternately on an otherwise idle
32-core AMD EPYC guest with Linux 6.18.44, without a warm-up run. Each build used its own harness and scenario files, which differ only in one target.
Each turn ran both scenarios, with seeds chosen for this batch:

```sh
finchway testnet run scenarios/symmetric-50.toml --seed SEED --output-directory symmetric-50
finchway testnet run scenarios/cpu-bound.toml --seed SEED --output-directory cpu-bound
```

These are all the runs, in their order. All twelve passed every check, including `emulation.*`: in `symmetric-50` the generator's lateness
had a p99 of 1.8 to 1.9 ms and the delay line's 0.3 ms, and the delay line dropped nothing. CPU time per byte is the user and system time of all relays
in the loaded phase, divided by the verified bytes of the downloads.

`symmetric-50`, with 1,009 to 1,029 loaded exchanges in a run. Times are in ms:

| Seed | Build | Bare median | Idle median | Idle p99 | Loaded median | Loaded p99 | Loaded maximum | Excess p99 | Added p99 | Mbit/s | CPU, ns per byte |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 86101 | `e4d9536` | 76.5 | 76.9 | 117.8 | 78.8 | 81.9 | 83.6 | 5.0 | 2.2 | 40.9 | 90.8 |
| 86101 | `285fd2f` | 76.5 | 77.1 | 80.4 | 79.1 | 82.3 | 83.9 | 5.1 | 3.9 | 41.0 | 95.7 |
| 86102 | `e4d9536` | 76.3 | 76.8 | 117.5 | 79.2 | 84.5 | 91.0 | 7.8 | -12.1 | 41.0 | 92.2 |
| 86102 | `285fd2f` | 76.3 | 76.5 | 77.6 | 79.2 | 83.0 | 84.6 | 6.5 | 5.6 | 41.2 | 87.6 |
| 86103 | `e4d9536` | 76.5 | 76.9 | 117.1 | 79.2 | 86.7 | 88.7 | 9.8 | 7.4 | 40.8 | 88.4 |
| 86103 | `285fd2f` | 76.4 | 77.1 | 103.5 | 79.1 | 82.6 | 83.7 | 5.4 | 4.2 | 40.9 | 100.6 |

The report of `e4d9536` has no `excess_p99_ms`, so its excess is the loaded p99 minus the idle median of all flows. That formula gives 5.2, 6.5 and 5.5 for `285fd2f`.
The idle p99 includes each flow's first exchange, which added p99 may omit.

`cpu-bound`:

| Seed | Build | Mbit/s | Middle's Gbit per CPU-second | Guards' | Exits' | All relays' CPU, ns per byte | Middle's peak RSS, MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 86101 | `e4d9536` | 3,396 | 3.38 | 2.23 | 1.89 | 10.2 | 103 |
| 86101 | `285fd2f` | 3,083 | 3.12 | 2.29 | 1.97 | 10.1 | 139 |
| 86102 | `e4d9536` | 3,272 | 3.26 | 2.34 | 1.86 | 10.2 | 126 |
| 86102 | `285fd2f` | 3,292 | 3.28 | 2.30 | 2.12 | 9.7 | 126 |
| 86103 | `e4d9536` | 3,327 | 3.32 | 2.64 | 1.90 | 9.6 | 99 |
| 86103 | `285fd2f` | 3,167 | 3.16 | 2.19 | 1.85 | 10.5 | 105 |

- **The idle p99 fell** from 117 to 80 ms, and the ranges do not overlap. One run still had 103 ms. We did not trace it.
- **The loaded p99 shows no proven gain.** Its median fell from 84.5 to 82.6 ms, which is inside the earlier build's range, and that build had the best single run.
- **Added p99 ranks the builds the other way**, 2.2 against 4.2 ms, and gave -12 ms to the run with the second highest loaded p99. That is the fault that the excess avoids.
- **CPU cost may have risen by 5%.** The median is 96 instead of 91 ns per byte in `symmetric-50`, and the middle of `cpu-bound` relays 3.16 instead of 3.32 Gbit per CPU-second.
  Both medians are outside the earlier build's range, but the second seed favours the new build in both, and all relays of `cpu-bound` together cost the same, 10.1 against 10.2 ns.
  Three runs do not settle it, and we took no profile.
- Tor did not run in this batch. The 3.5 Gbit per CPU-second published with 0.3.0, 6.5 times Tor's, came from another batch, so we derive no new ratio.

## A second batch against 0.3.0

The data path changed after `285fd2f`, so release builds of `e4d9536` and `fe0f63ac` ran `symmetric-50` alternately on the same kind of guest, with new seeds and no warm-up run.
These figures precede `d3cc9121`, `b607c5ec` and `7d939cbd`, which change the downlink's controller and unprivileged exits.

Each run had cores 0 to 15. **The conditions were not equal**: beside `fe0f63ac`, [`symmetric-50:call`](datagrams.md#measurements) ran on cores 16 to 31, and 0.3.0 has no such case.
A run of [160 relays](many-machines.md#one-large-machine) followed each turn of `fe0f63ac`.

These are all the runs, in their order, with 994 to 1,007 loaded exchanges each. All passed every check, including `emulation.*`. The columns are computed as above.

| Seed | Build | Bare median | Idle median | Idle p99 | Loaded median | Loaded p99 | Loaded maximum | Excess p99 | Added p99 | Mbit/s | CPU, ns per byte | Delay line's lateness, p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 93401 | `e4d9536` | 76.1 | 76.6 | 117.0 | 79.0 | 82.2 | 83.2 | 5.6 | -14.3 | 41.1 | 80.9 | 0.2 |
| 93401 | `fe0f63ac` | 76.2 | 76.5 | 78.0 | 79.2 | 82.9 | 83.5 | 6.3 | 4.8 | 40.9 | 92.5 | 0.3 |
| 93402 | `e4d9536` | 76.4 | 76.8 | 117.2 | 79.4 | 91.2 | 102.7 | 14.4 | -5.4 | 39.7 | 99.2 | 0.7 |
| 93402 | `fe0f63ac` | 76.8 | 76.6 | 81.6 | 79.1 | 86.5 | 92.1 | 10.0 | 4.9 | 40.3 | 100.8 | 0.4 |
| 93403 | `e4d9536` | 76.2 | 76.8 | 117.5 | 78.8 | 81.8 | 84.3 | 5.0 | 2.7 | 41.0 | 78.2 | 0.2 |
| 93403 | `fe0f63ac` | 76.2 | 76.6 | 77.4 | 79.2 | 83.2 | 84.5 | 6.6 | 5.8 | 40.9 | 92.7 | 0.3 |

- **The idle p99 is lower again**, 78 against 117 ms.
- **The excess shows no gain.** Its median is 6.6 against 5.6 ms, where the first batch had 5.4 against 7.8. Both differences are inside the range of 0.3.0.
- **CPU time per byte is higher with every seed**, by 14, 2 and 19%. The ranges overlap, and the concurrent run may explain a part, but the first batch's medians differed in the same direction. We took no profile.
- The second turn was the worst for both builds and for the calls, and its packets were the latest. We suspect the host, but did not separate it from the seed.

## A third batch against 0.3.0

Release builds of `e4d9536` and `3e321bdc` ran alternately, each alone on the same kind of guest. The manual has these figures. All runs passed every check.
CPU time is the sum of the three relays' cores, which the report rounds to 0.01, over the goodput.

| Seed | Build | Idle median | Idle p99 | Loaded median | Loaded p99 | Excess p99 | Mbit/s | CPU, ns per byte |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 95401 | `e4d9536` | 76.5 | 116.9 | 79.0 | 82.0 | 5.5 | 40.9 | 84 |
| 95401 | `3e321bdc` | 76.6 | 78.6 | 79.1 | 83.9 | 7.4 | 40.6 | 93 |
| 95402 | `e4d9536` | 76.6 | 117.1 | 79.1 | 83.2 | 6.6 | 41.0 | 92 |
| 95402 | `3e321bdc` | 76.6 | 77.4 | 79.2 | 82.5 | 5.9 | 41.0 | 92 |
| 95403 | `e4d9536` | 76.6 | 117.0 | 78.9 | 82.1 | 5.4 | 40.9 | 84 |
| 95403 | `3e321bdc` | 77.0 | 78.3 | 79.5 | 84.8 | 7.7 | 41.1 | 99 |

With equal conditions the CPU time is still 10% higher, so the concurrent run of the second batch did not explain it. The excess is within its target of 8 ms, but its median is 1.9 ms above 0.3.0's. Neither has been traced.
