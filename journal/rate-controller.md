# The uplink's rate controller

[A fitted queue](queue-model.md) has replaced the threshold and the search, and has the present list of misses.

## Problem

[The pulse estimator](uplink-estimator.md) took the lowest octile of all sockets' delay for the uplink's queue. Behind fq_codel
or CAKE a quiet socket sees none, so a 12 Mbit/s relay with 20 busy links added 130 to 850 ms. The design prototype showed that
the *byte-weighted mean* sees such a queue, and reached 10 to 20 ms. It was worse than the estimator after rate and route changes,
beside a greedy flow and on lossy paths.

Figures are added p99 in ms, in virtual time on Linux 6.12, one seed unless stated. "Model" is
`crates/finchway-scheduler/tests/uplink`, ten seeds. The [receiving side](ingress.md) changed at the same time, so only figures
within one row compare.

## Design

A slow closed-loop ramp, as in [the first estimator](uplink-sawtooth.md), with CUBIC's curve: fast back to the last estimate,
slow through it, ever faster beyond. At 3 to 6% a second the queue peaks at 2 to 5 ms (model), and a shaper's burst needs no detector.

- A sample is a write's time, the pacer's byte total, and its delay. While a queue stands, all samples lie on one line of bytes
  over departure time, whatever their RTT. Its slope is the line's rate.
- A drain withholds the predicted queue once. Samples from after its end then show whether the delay was ours.
- A cut is bounded by its queue: a line k times slower would have queued k - 1 feedback delays.

The write path's control code went from 3,139 to about 2,300 lines, and from 159 named constants to 84. That is just over half.

## What failed

The first version (`2f61d46`) had the ramp and the drain. Nearly all later work was on one question: **behind a queue per flow,
the sender's own backlog looks like noise.** Each defence against jitter made the controller blind there.

| Idea | Result |
|---|---|
| Detect by the minimum of recent batches, as CoDel does | Behind fq_codel with 24 links: 1,670. With the mean: 8 |
| Add six times the mean fall of the delay to the threshold | Needed: 20% use under 30 ms of jitter without it (model). But in one run of eight the threshold followed our own queue to 20 ms and stayed there: 261 |
| Learn that noise only below the estimate, under full load | 5 to 15 with several downloads per link. With one download per link, 3 of 7 seeds still had 340 to 500 |
| Then, cut further when CoDel has dropped a packet | 6 of 7 seeds over 50 |
| Then, raise each sample to the backlog of all unacknowledged writes | 2 of 7; with the next row's rules 4 of 7 |
| **Then, bound the noise term by the base delay, and clip outliers at 30 thresholds instead of 8** | 18 (worst 38) in 7 seeds. Jitter raises the base delay; a moving backlog does not. `many-clients`: 15 (worst 28) in 7 seeds. The bound waits for a confirmed estimate, or an idle relay with jitter cuts its initial rate |
| A threshold of 1 ms plus 1,500 bytes | 19 behind fq_codel, against 9 with 300 bytes (two seeds). We use 512 |
| A threshold in proportion to the base delay, to compete with a greedy flow | 26 ms of queue after a route change, and full FIFOs under jitter (model). It became a phase, entered after four drains in a row |
| Discard all samples written before a drain's end | The first batch then holds only the fastest samples, and jitter seems drained: 23% use (model). Samples are now selected by departure |
| Remember the old rate until two estimates agree | After a real drop at 200 ms, an endless cycle of 40 ms overshoots (model) |
| Step back as soon as delay appears in a fast ramp | No gain (model) |
| Drain at half the *delivered* rate | Under light load that is half of the traffic: chat waited 1.7 s on an idle network with jitter |
| Writes of two cells | 2 to 3% more goodput on a slow uplink, but `symmetric-10` 32 instead of 23 (ten seeds) |

A search with CMA-ES over 24 constants of the model removed three of them. It also removed the bound in the sixth row, which
the real kernel then proved necessary. The model's flow queues are too mild.

## What each part gains

| Part | Without | With |
|---|---|---|
| At most the uplink's rate times (RTT + 15 ms) in flight per socket. It has no state, unlike the old cap | `rate-collapse` 393 (the estimator: 326) | 53, five seeds |
| Six free segments in a growing congestion window | Loaded p99 222 with lightly loaded, distant relays | 217, 20 seeds. No change on saturated paths |
| A higher threshold for 8 s after drains have failed | 40% use under a delay that varies by 20 ms (model) | 87% |
| The plateau extends to the previous peak | 15 behind a 25 ms token bucket (model) | 4 |
| Count departed segments, not bytes | 2 Mbit/s at 200 ms and 1% loss, from false delays of 80 ms | 12, and 56 with a fix in the receiver |
| Discard samples while a queued ACK path sends no heartbeat | Random network 2006: an exit fell from 19 to 1 Mbit/s, 1,286 | 16 |
| Learn the usual loss only below the estimate | Loss behind a policer crept to 5% (model) | Under 3% |
| A capacity needs delay on two links, unless there is only one | A client's 4 s queue made its guard refuse everybody | Not seen again |
| Subtract four times the worker's mean lateness | Two cores and two busy loops, real time: an exit at 36 of 50 Mbit/s in one of two runs | No pacer was the limit. Goodput did not improve, for lack of input |
| Under jitter, only a queue of up to 10 ms ends a cold start | `jitter`, third second of load: under 90% use in 7 of 28 runs, down to 1 Mbit/s | 2 of 21, down to 26. Applied without jitter too: 0 of 21, but `surge` 84 instead of 58 |
| Short batches before the first estimate | First MiB on loopback 0.21 s (the estimator: 0.07) | 0.10 s |

Subtracting each link's own recent minimum (`PathDelay`) was not measured alone.

## Still open

The estimator's simulation passed on its one committed seed. The new one runs nine, and requires the old bounds of all seeds, or of the
median under heavy noise. Five tests are ignored because the controller misses their bounds:

- **Long RTTs start slowly.** A ramp that overshoots by q can grow only 2q / RTT² a second; the old pulses proved a doubling per round trip.
  At a mean RTT of 155 ms, 17 to 25% of 80 Mbit/s is used in the first 2 s, and less under varying or scattered delay (two tests).
- A foreign delay that varies by 20 ms lets about 40 ms queue, against a bound of 25.
- Frequent 60 ms stalls leave just under 90% use on long or very fast paths.
- A second relay that joins a full line gets about 38% of 50 Mbit/s, and a tenth of 1 Gbit/s. Two that start together share well.
  With slightly other constants, ten senders took each other for greedy flows and filled the FIFO.

Misses in the final sweep (`acbc30b`, three seeds on each of 6.1 and 6.12, before the noise bound). Run each with `testnet sweep`:

| Scenario | Now | Release 0.1.0 | Suspected cause |
|---|---|---|---|
| `slow-client` | 110 to 240 | 25 to 37 | The in-flight cap is gone, and the client's announced rate is too high at 1 Mbit/s. Bounding the bytes in flight by that rate gained nothing |
| `saturated-path:lossy` | Gaps of 1.2 s on 6.12 | 0.08 s | No cell waits for a write, so some circuits lack credit or server turns |
| `many-links:uplinks:cake` | Gaps over 1 s in 4 of 40 runs | | The same, since no write waited 0.6 s |
| `single-download:200ms-lossy` | 39 to 45 Mbit/s, worst 10 | 59 | Bursty traffic rarely fills the pacer, so the ramp is slow |
| `greedy-flow` | 17.5 to 19.5 Mbit/s, worst 15 | 21 | Probably no capacity, since the load is on one link, so TCP sets the share |
| `rate-collapse` | The rate needs over 4 s to return in 2 of 6 runs | 1 of 10 | The plateau reaches 10% above the estimate after any idle batch, which takes 2.3 s to cross |
| `cold-wake` | 71 to 103 | 35 to 45 | The uplink test stops at a rate that no feedback has confirmed: 15 on a line of 10 Mbit/s |
| `symmetric-50:uplinks` on two cores with two busy loops, real time | 20 to 35 Mbit/s | 37 to 39 | The pacers are not the limit; the input is |
| `typing-1000` | 87% of Tor's goodput | 85% | Each keystroke takes a 512-byte cell both ways |

A bottleneck in the middle of one path between relays is left to TCP.
