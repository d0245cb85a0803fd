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
