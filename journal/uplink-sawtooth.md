# The first uplink estimator

It raised the rate until a queue appeared, and then cut it. `6417650` has its last form, and
[the pulse estimator](uplink-estimator.md) replaced it.

## Problem

The pacer must run just under a link rate that nobody tells it. The design prototype did that with 13 rules, tuned on one
sender with an endless backlog. The aim was fewer rules, and answers to its open problems: route changes, jitter, steep
drops and fast links.

We did not get fewer. The first version (`079b6a9`) had one growth phase in place of two and no per-socket exclusions, and
it met the 50 ms promise on `saturated-path` at once. Then each new kind of run broke it. Nearly all failures had one of two shapes,
**stuck low** or **drifted high**, and none of them appears with a lone, backlogged sender.

Figures are single runs of 15 to 30 s of `finchway testnet run` on 2 to 4 shared vCPUs, so small differences mean nothing.
"Model" is the fluid simulation in `crates/finchway-scheduler/tests/uplink`. It runs in under a second and found a few
of these; it has no TCP, no credit and no CPU, and missed the rest.

## Stuck low

| Symptom | Cause | Change | After |
|---|---|---|---|
| 2 of 50 Mbit/s beside a greedy flow; 1.5 after a route change | The drain rate is the link rate only if the queue is ours. Otherwise it is our own last rate, so each cut justified the next | A link that is k times slower builds (k - 1) loop delays of queue before a cut acts, so the queue bounds the cut (`2ce8411`) | 18.5; 41.7 |
| 3 Mbit/s with 1,000 downloads | All were slow enough to count as interactive, interactive writes were not probed, and a cut never ended | Probe any write that finds the bucket empty; end a cut when samples stop (`f7c00a3`) | 96% use |
| 1.3 Mbit/s after a mass resume | The drain rate was averaged over the idle time before the burst | Without full load, a cut starts from the capacity | `fault-partial`: added p99 2,821 to 15 ms |
| 43% use with 10 ms of jitter | Jitter that keeps packets in order is a constant delay at a high packet rate | A delay that a cut does not change becomes the base delay | 97-99% |
| 1% beside a Reno flow (model) | The threshold includes two packets' time, so cuts raised it above the competitor's queue | Bound that term | 45% |
| 30-36 Mbit/s on a busy host | Each 10 ms stall of the path looked like a slower link, and late wake-ups lost tokens | Bound the cut (39.1); deepen the bucket by the timer lateness (39.5); count simultaneous samples once and return fast to the last confirmed rate (40.7) | 40.7 of 42 |

## Drifted high

| Symptom | Cause | Change | After |
|---|---|---|---|
| Exit at 1.6 times its link, FIFO p99 35 ms | Behind an equally fast relay it is limited by credit and sends bursts. Their queue empties every 100 ms, so the filter saw none, and the jitter margin learned them as noise | Grow only when 96% saturated; above the confirmed rate, decay and learn no noise (`786fc76`, `62352e1`) | 4-6 ms |
| The same bursts, and in a relay's downlink | Fair queueing drains equal circuits in step, so all their grants coincide | Dither the grant threshold (`9573003`) | `relay-downlink` 44 to 24 ms |
| Added p99 70-130 ms with a shaper on the relay's own host | TCP Small Queues hold the backlog in the socket, and probes did not count time spent unsent | Count it when the windows are open. Limiting writes alone gained nothing | 5-23 ms |
| A 600 kbit/s uplink "competed" with its own 250 ms queue | TCP's window kept the queue short enough that the bounded cut never reached the link rate | Deepen a cut that has not reduced the traffic (`d955c5c`) | Median queue 0; p99 still 150 ms |

## Tried and dropped

| Idea | Result |
|---|---|
| Adopt any constant delay as the base | A slowly growing competitor was absorbed in steps: 1% share (model). Above 25 ms it now needs a known capacity and happens once |
| Ignore a sudden delay of under 10 ms | Added p99 21, 22 and 69 ms against 11, 14 and 15, and no more throughput |
| Threshold that grows with the RTT, for fairness between two relays | Shares 82/16 to 78/20, queue 8 to 24 ms (model, 200 ms). Fast growth until the capacity is known gave 47/52 by accident |
| Undo a cut if the queue fell faster than the cut explains | Credit-limited traffic pauses by itself, so every cut was undone. The test is now the measured drain rate |
| Subtract two packets' time twice from the jitter margin | Stayed at 7 Mbit/s for 7 s under jitter |
| Restart at 95% and grow 5% a second, as in the prototype | 41.4 Mbit/s against 42.0 at 97% and 3% |
| Writes of 2 KiB at 50 Mbit/s, not 4 | Median about 1 ms lower, but 40.6 Mbit/s |

## A wrong guess

One download got half of plain TCP's rate, and we spent several rounds making the estimator less sensitive. The queue was
real: the reference flow ran at the same time and saturated the emulator's delay-line thread. Alone, the download got 88
of 95 Mbit/s.

## Open when it was replaced

- With two busy loops on the same two cores as the whole network, goodput is 26 Mbit/s at 50-120 ms of added p99. `kist`
  gets 33 at 1,376 ms.
- Two senders on a 1 Gbit/s link settle at 76/23 (model). Their thresholds differ too little.
- Of 17 random topologies (`finchway testnet random`), seeds 3, 4, 5, 9, 10 and 11 missed 50 ms in their last runs, with
  60-91 ms (before `d955c5c`). Where we looked, the queue was in an exit's downlink; see [downlinks](downlinks.md).
- From a cold start on loopback, the first MiB takes 0.17 s against 0.01 s under `fifo`. From then on they are equal.
- A queue in a neighbour's uplink delays our ACKs, and a relay with few links takes it for its own. When 1,000 downloads
  started, a guard fell from 25 to 3 Mbit/s and needed 2 s to recover. In the 6,500-relay run, 1% of the saturated
  5 Mbit/s relays ended at 2.2 Mbit/s or less, and writes waited up to 4.4 s at the onset of load. We have not traced those.
- Untested: fq_codel, and real paths.
