# The promises on a whole network

One run for each row, with `finchway testnet generate`. "Excess" is the loaded latency over each
flow's own idle median, for flows that cross a saturated relay.
[many-machines.md](many-machines.md) describes the harness.

| Machines × cores | Relays, clients | Scheduler | Last client ready | CPU, median machine | Tunnel lateness p99 | Excess p50 / p99 | Longest write wait |
|---|---|---|---|---|---|---|---|
| 1 × 8 | 500, 1,000 | paced | 19 s | 90% | | starved | 1.5 s |
| 10 × 4, free bulk paths | 360, 3,300 | paced | 11 s | 79% | 124 ms | starved | 2.6 s |
| 10 × 4, free bulk paths | 200, 1,850 | paced | 8 s | 73% | 38 ms | 29 / 142 ms | under 0.5 s |
| 50 × 8 | 1,900, 17,500 | paced | 20 s | 44% | 11 ms | 17 / 100 ms | 1.6 s |
| 50 × 8, at `f6a269d` | 1,900, 17,500 | paced | 17 s | 45% | 11 ms | 17 / 78 ms | 1.4 s |
| 50 × 8 | 1,900, 17,500 | kist | 25 s | 42% | 13 ms | 662 / 10,734 ms | 24.9 s |
| 174 × 8 | 6,500, 60,000 | paced | 55 s | 42% | 15 ms | 12 / 89 ms | 3.1 s |
| 174 × 8 | 6,500, 60,000 | kist | 57 s | 42% | 14 ms | 502 / 8,377 ms | 17.9 s |

The full-size runs are of `f68bf9f`. Details marked * come from 153 of the 174 machines.
The 500 relays of one machine took 4 GiB and delivered every byte, but its delay line was 284 ms late.

## What held

- **Cold start.** All 9,509 daemons started at once. Authorities reset many connections in the first
  seconds, relays retried, and every relay was listed after 50 s.
- **P1**, and P2's acknowledged bytes, in every run.
- **Teardown.** With 9 machines killed, 9 paused and 9 cut off (1,522 faults of nodes, churn
  included), the slowest took 0.57 s after a kill, 4.43 s after a pause and 4.46 s after a cut. The
  median stream had data again 1.1 to 1.3 s after the kill of its guard or middle, and 4.6 to 5.2 s
  after a pause or cut. 5,999 streams lost their client or exit.

## What did not

**A full exit refused resumes (P2).** A 5 Mbit/s exit admits circuits freely until it has measured its
uplink, and may then hold more than its capacity. When a middle died, one such exit refused 746
circuits, and a detached stream timed out after 60 s with both ends alive. The checker passed that run
on P2: it excuses one reset for each lost stream and does not match them. The 60 s in the recovery
column gave it away, and `history.unresumed_stream_count` now checks it directly.

Since `f6a269d` a full exit admits resumes. The full-size run was not repeated. On 50 machines with
failures, neither the earlier nor the later build left a stream unresumed, so that size does not test the change:

| One run each | Resumes | Slowest teardown | Slowest recovery | Added p99 | Longest unexplained bulk gap |
|---|---|---|---|---|---|
| `f68bf9f` | 9,183 | 4.32 s | 27 s | 90 ms | 9.9 s |
| `f6a269d` | 9,199 | 4.04 s | 17 s | 143 ms | 12.7 s |

The 12.7 s gap coincides with a pause or cut, but the checker found no fault on that flow's path. The
full-size run had such a gap of 58 s. We traced neither.

**Write waits of seconds (P4).** Two patterns account for most of the 282 waits over 1 s.*

- When all bulk flows start at once, probes have a p99 of 1.07 s for the first seconds, and about 60
  waits exceed 1 s. The likely cause is that the estimate is then 11 to 18 Mbit/s on these 5 Mbit/s
  uplinks, so the FIFO overflows and a link waits for retransmission timeouts. We did not confirm it.
- One guard of 195 had over 200 waits of 1 to 3 s within 12 s. The cause is unknown. The saturated
  relays' final estimates had a median of 4.8 Mbit/s, a p10 of 3.5 and a minimum of 1.2, so an
  estimate that falls too low under jitter is the first suspect.

**Added p99 of 64 ms (P3).** Flows that crossed no saturated relay had 49 ms, and probes across three
had 53 ms, so most of the tail does not grow with the number of saturated relays. That is no proof of
P3: a relay whose estimate has collapsed uses less than 85% of its uplink and counts as unsaturated.
Separating the two needs machines with less jitter.

**Refusal p99 of 93 ms (P5).** A refusal is timed at the neighbour, so it includes both saturated
FIFOs (p99 11 to 24 ms) and two crossings of the tunnel. We did not separate these from the relay's share.

Three links were torn down without a fault, and one in a run on 50 machines. The cause is unknown.

## Other observations

- Bulk payload was 59% of the saturated exits' capacity (`kist`: 65%), against over 80% on a single
  path. Any of three equal hops can be a flow's bottleneck, and each flow has about 120 kbit/s on
  links of its own, so writes are small.
- The bulk flows' Jain index was 0.5 under both schedulers.
- The peak RSS of a lightly loaded relay had a median of 28 MiB.* The largest was 63 MiB.
- The checker missed an exit that died while a stream was detached, and reported six correct resets
  as failures on 10 machines (`52d335f`).
