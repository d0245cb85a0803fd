# Fitting a queue to the sender's own bytes

## Problem

[The ramp](rate-controller.md) compared the delay with a threshold, and rose whenever the pacer had been the limit for 10 ms. Plots of every
sample showed that it is right only for a sender that is always backlogged, on a quiet path. Most relays are limited by their input, and send bursts:

- A 4 Mbit/s middle with 30 ms of jitter paced at 8 to 12, and a 50 Mbit/s middle on a busy host at 88. Each cut was bounded by its queue, so coming down took 8 s.
- Any foreign delay lowered the estimate: a neighbour's downlink, a longer route, a late host. Low estimates caused refusals and P4 gaps.

The loss was the controller's. Told its rate, `slow-relays` adds 13 ms instead of 53.

Figures are added p99 in ms, or Mbit/s, in virtual time and from one run unless stated. The receiving side changed at the same time, so a
comparison with "before" (`6cee33f`) includes its changes. "Model" is `crates/finchway-scheduler/tests/uplink`: about 340 bounds, nine seeds each.

## Design (`4113316`)

A sender knows when it wrote each byte. For any rate it can therefore compute the queue that a line of that rate would have had, by Lindley's
recursion. The controller fits that curve to the delays of the last 20 ms, 40 ms and so on up to 2.5 s, with a Cauchy loss. A fit counts if it
beats both a constant delay and a delay that steps once. This replaces the threshold, the base delay and the allowance for the host's lateness.

- **Any burst is a measurement.** Replayed on recorded samples, the fit gave 4.6 to 5.35 for a bursty 5 Mbit/s exit in 23 of 24 cases.
- **The same test proves a rate**: one is refuted if its queue is missing from the delays. A cold start sends one bounded surplus per round trip, and rises
  only to what that proves. Over 200 ms hops the estimate is near 100 Mbit/s 2 s after the load starts.
- **The steady state keeps the slow ramp**, since [pulses fail behind a shaper](token-buckets.md). It is slower under noise, and faster while measurements disagree.
- **Foreign delay makes measurements err low, never high.** So a much lower one lowers the rate at once, but the rate returns unless three queues in a row stop it.

A Bayesian filter over a grid of rates was the alternative. Shapers, other senders and queues per flow would each have needed a dimension, and we did not build it.

## Results

| Case | Before | After |
|---|---|---|
| `failover-no-fault:jitter`, 40 s, two seeds | 52, 68 | 9, 13 |
| `slow-relays`, 20 s, two seeds | 36, 62 | 18, 17 |
| `symmetric-50:uplinks` on two cores with two busy loops, real time, three runs (0.1.0: 16 at 38.0) | 79 at 39.0 Mbit/s | 17 at 38.1 |
| `greedy-flow`, Mbit/s | 20.1 | 18.7, 23.1 |
| `greedy-flow-first`, Mbit/s | 20.5; 9 to 16 in earlier sweeps | 8.3, 15.3 |
| Random networks 1406 and 1422, against the commit before | 89, 70 | 9, 10 |
| `single-download:200ms-lossy`, Mbit/s from the 15th second | 28, from the 10th | 37 to 46, five seeds |
| The same in real time, three runs (0.1.0: 62 to 65) | | 32, 47, 50 |
| `symmetric-50:uplinks`, with a changed tick | 5.8 | 3.9, 4.9 |
| Ignored tests of the model | 5 | 2 |

## What each part gains

Each row compares two drafts, and was not repeated on the final code.

| Part | Without | With |
|---|---|---|
| A fit must beat one step | 18 of 30 bounds on stalls, routes and varying delay missed (model) | None |
| Sorted departures, which make any queue look like a FIFO | 7 of 12 bounds behind queues per flow missed (model) | 3 |
| Omit samples whose ACKs arrive in a bunch | 4 of 6 bounds under stalls missed (model) | None |
| After a cold start, pulses only where a ramp would overshoot by 10 ms | Ten senders: 60 to 100 ms (model, competing disabled) | 6 |
| Compete sooner at a small share | `greedy-flow` 12.6 Mbit/s, after 4 s at a tenth of the line | 23.1 or 18.7 |
| Light load returns to pulses until six measurements exist | A guard of `single-download:200ms-lossy` stayed at 12 of 100 Mbit/s for 24 s | Checked only in the model |
| A proof counts only acknowledged bytes, and one low measurement is undone | `many-links:fq_codel` 278: a 12 Mbit/s line "proved" 27 | 25 to 30 |
| Loss counts when TCP, not the pacer, is the limit; a proof allows for 3 to 4 ms of burst | `many-links:uplinks:cake` 736, stuck at 28 of 12 Mbit/s | 8 to 14 |
| A slower ramp under noise | `failover-no-fault:jitter` 54 | 16, 21 |
| A queue must outlast its detection | On a busy host a middle stayed at 32 of 50 Mbit/s for 8 s: a stall causes both a burst and a delay | Not seen in three runs |
| An idle bucket keeps 1 ms, not 2.5 | `symmetric-50:uplinks` 7.4, 8.9 | 6.3, 6.6. It first cost a busy relay up to a quarter of its rate, since its iterations last longer |
| A pause whenever unexplained delay doubles | 37 ms remain 0.5 s after another program's burst of 60 (model) | 4 to 9 |

## What failed

| Idea | Result |
|---|---|
| Undo a measurement unless the fit also explains the drain | The local search missed a collapse to a fifth, and restored the old rate |
| Move bunched ACKs back in time instead of omitting them | Falling steps became ramps: 12% use under ordered jitter (model) |
| A second bucket, so that one peer's queue never slows low-rate cells | They then starved all bulk for 15 s (random network 1348) |
| An overdraft of 4 KiB instead of 16 on a measured line | `surge` 46 against 38, `cold-wake` unchanged, three seeds each |
| Keep 8 ms of tokens after a late wake-up | 36.6 Mbit/s against 38.4 on a busy host, two runs each |
| The receiver of bulk sends a heartbeat every 15 ms, so that an exit can subtract its own downlink's queue | No gain in `surge` and `symmetric-10`, two seeds each |
| Compete after a fixed number of failed drains | Ten senders that start together took each other for greedy flows. Each drain now counts by the delay that it leaves |

The model's queue per flow was a random factor on a FIFO's delay, which no real queue produces. It is now seven queues that share the line, with the same bounds.
600 random configurations of the model found what its tests had not: a line far below the initial rate took its own queue for a competitor.

## Misses that had other causes

- **The headline.** We suspected the ramp's queue, once a second. But `symmetric-50:uplinks` adds 5.4 when told its rate, against 5.8. Folding the samples of `symmetric-50` over
  200 ms showed a spike at one phase: a table of up to 32 streams ran all its timers in one tick, and sent all its acknowledgements at once. Spreading them gave 7.8 instead of 8.4 (two seeds).
- **Gaps on lossy paths** hit one download at a time. Without loss at the exit, the longest of `saturated-path:lossy` is 84 ms instead of 1,245: the ACK that opens a server's window was lost. One run after the fix (`56a2633`) still had a gap of 3.1 s, which we did not trace.
- **`distant-links`** added 521, and 13 with an unshaped downlink.
- **`typing-1000`.** Of the middle's 49.4 Mbit/s, keystrokes take about 4.6, ACKs 1.0, and TCP and TLS headers 2.1. Of the rest, large cells carry 97% and small ones 89%, and 1,000 downloads
  were just below the rate for large ones. Using them from three a second gave 39.4 Mbit/s instead of 35.8, with the same longest gap. A later run on Linux 6.1 gave 38.8, and a gap of 0.7 s.

## Constants

We count the `const` items, and the other numeric literals except 0, 1, 2 and unit factors, outside tests and comments. Control code is the scheduler crate,
egress, ingress, credit and grants, admission and the uplink test, or their predecessors.

| Named + literals | Release 0.1.0 | Before | `9795783` |
|---|---|---|---|
| The uplink's controller | 97 + 9 | 38 + 5 | 50 + 22 |
| Sockets, pacer and samples | 67 + 15 | 55 + 13 | 55 + 11 |
| Priority | 38 + 6 | 43 + 3 | 45 + 3 |
| Ingress and credit | 66 + 15 | 102 + 40 | 111 + 53 |
| Admission | 22 + 6 | 26 + 11 | 29 + 13 |
| All | 290 + 51 | 264 + 72 | 290 + 102 |

**The target of half is missed.** The total has grown since the release, and this controller has 72 numbers where the ramp had 43.

## Still open

- A late second relay on one line gets a median share of 0.10 at 200 ms, and 0.3 to 0.4 at 100 ms. Under a delay that varies by 50 ms, a cold start uses 18% in its first 2 s, against a bound of 25%. Both tests are expected failures.
- Ten senders that start together still compete with each other in 1 of 30 seeds (model).
- A flow that grows slowly and builds no queue displaces the relay (model).
- Behind a shaper with 20 ms of burst or more, a cold start overshoots by about a round trip. With long round trips and bursty load that repeats (model).
- A line of 1 Mbit/s with a queue per flow and no CoDel can stay full for tens of seconds (model).
- A relay with one busy link still takes that peer's downlink for its own uplink. An exit whose links are quiet toward it does the same with its own downlink: in `wake-all:symmetric-10` it fell to half for seconds.
- `rate-collapse` has a higher p99, 103 against 67, although it recovers within 0.3 s.
- `single-download:200ms-lossy` stays below 0.1.0 even while the estimates are right.
- `greedy-flow-first` is left to TCP, and `cold-wake` is bound by its 300 requests.
