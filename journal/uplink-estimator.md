# The uplink estimator

[The rate controller](rate-controller.md) has replaced this design.

## Problem

[The first estimator](uplink-sawtooth.md) found the link rate by exceeding it until a queue appeared. Three measurements
showed that this search was itself the remaining latency.

- On `saturated-path`, added p50 / p99 was 2.0 / 9.4 ms. With `bandwidth_rate` fixed at 96% of the link it was
  0.02 / 0.04 ms, at 40.5 instead of 42.0 Mbit/s. The middle's FIFO had a p99 of only 3.6 ms and its kernel queue none, but
  an exchange crosses six uplinks.
- The overshoot grew with the RTT and with jitter. On `slow-relays`, the FIFO p99 was 20 to 90 ms on 11 of 12 relays.
- It started at 10 Mbit/s and grew on bursts, so the first bulk traffic overflowed 5 Mbit/s uplinks.

Figures are single runs of 10 to 30 s on 4 vCPUs of a busy host, often two at a time. Small differences mean nothing.
"Model" is the fluid simulation in `crates/finchway-scheduler/tests/uplink`.

## Design (`ebb2dc1`)

Hold a constant rate just under the link, and test for more with short pulses.

- **A pulse is open-loop.** It ends when a link of the estimated rate would have queued a few milliseconds, so the RTT
  does not enter the queue.
- **The estimate rises to a delivered rate:** the bytes since the start of the pulse, over the time until a probe behind
  them had certainly left. Jitter, stalls and late polls only lower that figure. Light traffic proves nothing, so the
  rules about whether the pacer was binding, saturated or bursting all went.
- **One experiment classifies a delay.** Under a lower rate, our own queue shrinks, a longer route stays constant, and
  another sender's queue does neither.

| | Before | After |
|---|---|---|
| `saturated-path` and `-200`, delay line at most 1 ms late: added p50 / p99, ms | 2.0 / 9.4 | 0.5-1.4 / 5.5, 6.1, 6.5, 10.5 |
| The same, 3.4 to 6.3 ms late | 6.1 / 31 | 6.6-9.8 / 8, 29, 40, 50 |
| Goodput in those two rows, Mbit/s | 42.0; 39.5 | 40.6-41.0; 37.2-39.4 |
| `slow-relays`: FIFO p99, ms | 4-90 | 8-18 |
| `route-change`: use | 89% in two of six runs | 93-96% |
| `greedy-flow-first`, Mbit/s | 0.3 | 10, 12, 21 |
| 600 kbit/s client uplink: added p99, ms | 189 | 80 |
| Two busy loops on the network's two cores, Mbit/s | 29.3 | 30.5 |
| `relay-downlink`: added p99, ms | 17-30 | 24-51 |
| Smaller share of two senders, worst path (model) | Bound of 0.1 | Bound of 0.35; mean of all paths 0.45 |
| Lines | 1,057 | 1,045 |

It is no shorter. The first draft met most of the model's bounds, and each row below added a rule.

## What broke it

| Symptom | Cause | Change |
|---|---|---|
| Added p99 of 11 and 20 ms, with estimates above the link | The next pulse's height followed the time that the last one had saved, which a shaper's burst inflates | Height follows the relative increase: 4 and 12 ms |
| Stuck at 0.55 of 5 Mbit/s (model) | A pulse was smaller than two writes | Height includes two packets; a pulse that shows neither an increase nor a queue triples the next |
| 66% and 18% use on `jitter` | A delay too short for a drain made every pulse look full | A pulse measures against the delay just before it: 97% |
| `route-change` at 7% use | Competing at 1.5 times the delivered rate spirals down with bursty traffic. Polling to 1/8 probably hid that the delay was constant | Never lower the rate there; poll to 1/16 |
| No samples on a lossy path | Probes were discarded during loss recovery | Count departed segments, not acknowledged bytes: 87.5 Mbit/s at 0.1% loss |
| `relay-downlink` at 100 ms | A small sender always gains from a pulse in a shared FIFO, and a downlink answers a pulse one credit round trip late | A standing queue limits the next pulses (`10f48e1`) |
| The same at 70-89% use | Each short drain postponed the next pulse | The schedule survives drains |
| 9.9 Mbit/s estimated on a bursty 5 Mbit/s exit | Not traced; a `min_rtt` that includes a queue would explain it | Discard probes whose `min_rtt` falls; decay an unused estimate |
| Idle fast guards with a capacity of 1.4-5.5 Mbit/s | A drain under light load measures the traffic, not the link | It at most halves the estimate; a capacity needs three pulses and expires (`aca3a86`) |
| 0.4 Mbit/s on `greedy-flow-first` | The exit saw 80 ms on its link and none on a few destination sockets, so each drain ended early at a lower rate | No single-segment probes during a long delay (`6ee1427`) |

## Tried and dropped

| Idea | Result |
|---|---|
| A base delay that creeps upward | Two senders absorbed their own queue, up to the full FIFO (model). Bounded at 8 ms, it left an added p50 of 13 ms on `shared-uplink` |
| Jitter measured as the mean queue, or as a window's spread | Both learn a real queue. The second difference of samples does not |
| Exclude the queue from the delay that layer 2 discounts | `relay-downlink` 29-41 ms, but `greedy-flow` kept only 13-17 Mbit/s |
| Limit how fast the queue estimate falls | `greedy-flow-first` 0.4 and 7 Mbit/s |
| Largest pulse 15 ms instead of 30 | No gain on `typing-burst`, and a slower start under jitter (model) |
| Cruise at 98% | 0.4% more use, but a second sender's share fell from 0.439 to 0.429 (model) |
| Trust a pulse's second-best sample | 21 missed bounds instead of 8 (model) |

The smaller overdraft (`2367b3d`) gave 27 and 31 ms on `typing-burst`, against 23 and 40. That shows no gain; we kept it
because the old one could put 59 ms into a 5 Mbit/s FIFO.

## Ablation

The model at `c50e2e7` with one rule removed, summed over four seeds.

| Removed | Missed bounds | Main effect |
|---|--:|---|
| Nothing | 5 | |
| Higher pulses at a larger excess | 306 | 87% use |
| The pulse's own base delay | 199 | No growth under a constant delay |
| Jitter in the resolution | 66 | 78% use under jitter |
| Shorter interval after a change | 48 | Slow recovery behind a policer |
| Decay of 0.5% for each pulse | 42 | Smaller share 0.40 instead of 0.44 |
| Tripling an inconclusive pulse | 33 | No capacity is measured |
| Correction for the polling interval | 24 | Low use after a route change |
| Continuing after a large increase despite a queue | 11 | Slow start under jitter |
| Allowance for a shaper's burst | 10 | Overshoots a policer |
| Growth of the excess within a pulse | 10 | |
| Limit after an overshoot | 6 | Many senders: p99 25 instead of 16 ms |
| A larger pulse after an increase beside a queue | 6 | |
| Upper bound from a pulse; end of a drain's measurement; competing after yielding | 5 each | None. Kept for what real runs showed |
| Draining a short persistent queue | 4 | Many senders: p99 20 ms |
| Jitter correction of the base delay | 3 | Removed (`b8b4e33`) |

The model has no TCP, credit or bursts, and missed most rows of "What broke it". The four rules without a clear effect in
it were not removed one by one in real runs.

## Later changes

[The cold start](cold-start.md) and [what a probe measures](probes.md) have their own entries. These came with them
(`d057be3`), and the estimator grew from 1,045 to about 1,290 lines.

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| A varying foreign delay lowered the rate | A drain measured its own reduction, and kept the last value | It ends near the highest value | 83% use instead of 74% (model). With two busy loops: 34.7 against 33.8 Mbit/s, so no real gain |
| An exit stayed near 3 Mbit/s for 18 s after competing | Layer 2 was off, but its gradual release kept counting writes as debt | The cap restarts from the bytes in flight | Not seen again |
| Each test for the other sender cost 1.5 s of every 9.5, at two relays | The drain waited for its timeout | It ends once twice the queue has been withheld | 0.4 s; `greedy-flow` 21.6 and 21.7 Mbit/s instead of 19.0 |
| 22 to 26 ms stood in the FIFO after a large pulse | The next pulse began before the deficit had ended | A large pulse repays its queue, and a long queue ends the series | Not measured alone |
| A second sender's share | | Decay of 0.8% for each pulse instead of 0.5% | 5 missed bounds of 120 instead of 16 (model), for 0.2% of use |

`greedy-flow-first` now competes within about 3 s, and then depends on TCP. With CUBIC on both sides, our window stayed at
200 to 280 segments in one run and near 100 in another, which had lost a packet early. Restarting CUBIC after each loss
should grow the window by 5% a round trip, but without a capacity nothing would stop it from starving the owner's flow. We
did not build that.

### A client with both directions full

At 3 Mbit/s up and 12 down, a client overflowed its own 300 ms FIFO in 3 of 11 runs, and later in 4 of 5. We first blamed the new
[token bucket detector](token-buckets.md), but the trace showed an older defect. ACKs wait 30 to 50 ms in the downlink, no drain
removes that, and so the client competed. Without a capacity, competing raises the rate by half every 270 ms until TCP loses packets.

| Rule | Six runs: added p99, ms |
|---|---|
| Stop competing when the delay has doubled | 71 to 432. It competes again from the longer delay |
| **Do not compete for 8 s after heartbeats have shown that the downlink explains half of the delay** | 56 to 140, and no overflow |

That still misses 50 ms. Each side discounts the other direction's queue as a longer route, and part of its own with it. The remedy would
be to subtract the one-way downlink delay from every sample, which needs heartbeats as frequent as probes.

### An early end of drains under light load

On `greedy-flow-first`, chat waits over a second when the downloads start. A drain lowers the rate to 1 Mbit/s for 0.8 s, and noise then holds it near
4 Mbit/s for 2 s. Applying the test for a foreign queue to every drain under light load changed nothing (527 to 1,295 ms in four runs, against 810 to 1,246),
because the test compares with the drain's own reduced rate. It was not kept.

[Shapers with a large burst](token-buckets.md) have their own entry.

## Still open

- On a host whose timers are 3 ms or more late, `saturated-path` misses its latency and goodput targets, as it did before.
- `greedy-flow-first` gave 9.5 to 21.1 Mbit/s in ten runs, of which three met 35%. Chat waits up to 1.2 s during its
  first drains.
- Over ten seeds the model misses 14 of 2,440 bounds: a second sender's early share (6, at least 0.399 against 0.41), cold
  starts under foreign delay (4), the 200 ms path under 30 ms of ordered jitter (3), and ten senders (1).
- Many senders on one link can take their common queue for a longer route. Their mean p99 rose from 10 to 16 ms (model).
- Untested: fq_codel, which this kernel lacks, and real paths.
