# Links behind a token bucket

[The rate controller](rate-controller.md) has replaced this design.

## Problem

Most real bottlenecks are shapers, and a shaper passes a burst without a queue. Our scenarios used a bucket of 1 ms, the
least that `tbf` works with. The [independent check](promise-check.md) used 32 kB at 10 Mbit/s, which is 25 ms.

Cruising at 97.5% saves 45 ms of tokens between two [pulses](uplink-estimator.md). A pulse of 4 ms spends a few of them, meets
no queue, and proves a higher rate. Each following pulse is five times as steep, so the estimate is 10 to 40% too high when the
tokens run out. That happened every 2 s, and three such relays missed P3. Scenarios now have a `burst` key.

"Model" is the simulation in `crates/finchway-scheduler/tests/uplink`.

## First attempts: correct the pulse

| Idea | Result |
|---|---|
| Allow for a burst of 4,000 bytes instead of 1,000 | Queue 6 ms instead of 10, but 91% use on links without a burst (model) |
| No pulse while a queue is visible | Queue 9 ms, but many senders 23 ms instead of 13 (model) |
| The longest interval after two drains that agree | No gain (model) |
| At most 12% more for each pulse above a recent capacity | 62 and 69 ms, and 87 and 59 after the pause. It missed bounds under jitter in the model |

We also tried to learn the burst, in the model only. When two drains returned to the same rate after an overestimate, an
allowance doubled and was added to each pulse's height; a pulse that queued too much lowered it. Each cell is the FIFO's p99
in ms, without and with that rule:

| Link, Mbit/s | Burst of 3 kB | 16 kB | 32 kB | 64 kB | 128 kB |
|---|---|---|---|---|---|
| 10 | 4 / 4 | 16 / 5 | 20 / 13 | 20 / 14 | 20 / 14 |
| 20 | 2 / 2 | 6 / 6 | 12 / 10 | 26 / 11 | 26 / 14 |
| 50 | 3 / 3 | 3 / 3 | 3 / 3 | 10 / 4 | 23 / 17 |
| 100 | 3 / 3 | 3 / 3 | 2 / 2 | 3 / 3 | 9 / 5 |

So a burst of up to 5 ms is harmless. Above that the rule helps, but it does not settle: the bucket is only partly refilled
between pulses, so a correct allowance looks too large and is lowered again. It also broke the test of a second sender's
share, and was not kept.

All of these keep the pulse open-loop, so they need the bucket's level to a few milliseconds. An error of 1% in the rate moves that
level by 20 ms between two pulses. It cannot be known.

## Design: close the loop, but only here

The level does not matter if the sender keeps a *small* excess until it sees a queue: 7% for a loop delay of 60 ms queues 4 ms.
That is the [first estimator](uplink-sawtooth.md) again, with its defect: the overshoot grows with the RTT. So a *ramp*
replaces the pulses only on a link that has shown a bucket. Its excess is 2.5% plus the surplus so far divided by 0.6 s. A link that
takes a surplus of 150 ms has become faster, and the pulses return.

The difficulty is detection. A false positive caps the rate, and a ramp that any stall ends never lifts that cap.

| Detector | Missed bounds (model) | Real runs |
|---|---|---|
| None | 8 in six seeds, 15 in twelve | |
| Two consecutive drains agree within 4%, below the estimate | 44 in six: 75-89% use under jitter and stalls | |
| The same, forgotten after queues outside a ramp | 26 in six | |
| Three consecutive drains | 9 in six | Took 8 to 10 s, and one stall lost it again |
| A running average with a score | 15 to 23 in twelve | Up to 15 s: stalls reset the average |
| **The median of the last seven drains.** Each overshoot that agrees scores 1 or 2, each other rate costs 1, and 4 is needed | 17 in twelve | |
| The same with 3 | Ten senders on one link: p99 30 to 40 ms | |

The trace that settled it showed that a drain after a *large* overshoot measures the rate within 2%, because its queue stands for long.
We had been discarding those, since the traffic seemed light beside the inflated estimate. The outliers were stalls, which
the median ignores.

Two more faults showed only with many senders (model). A ramp's drain begins at a delay of 2 ms, lowers the rate very little, and so
passed for a longer route; each repetition added to that route, up to 28 ms. And when a ramp gave up, the pulses met a full bucket and
filled a 100 ms FIFO. They now restart with the limit that follows an overshoot.

## Results

Three relays in a line, 25 s after 10 s of warm-up, four runs at a time on five cores of a busy host. Added p50 / p99 in ms.

| Uplinks | Burst | Before, three runs | After, three runs |
|---|---|---|---|
| 10 Mbit/s | 25 ms | 10-12 / 42, 57, 58 | 0.5-1.3 / 23, 28, 56 |
| 10 Mbit/s | 100 ms | 7-11 / 79, 81, 94 | 0.4-1.0 / 11, 11, 14 |
| 50 Mbit/s | 25 ms | 6-10 / 51, 54, 59 | 0.5-1.8 / 8, 13, 17 |
| 50 Mbit/s | 5 ms | 1.3-2.2 / 20, 21, 22 | 0.8-2.1 / 5, 17, 19 |

Goodput is within 2%. We did not trace the run with 56 ms. In the model at 10 Mbit/s, load that returns after a pause queues 6 ms
instead of 32 behind a 25 ms bucket, and 13 instead of 208 behind one of 100 ms. Single pairs of runs of `saturated-path`,
`relay-downlink`, `shared-uplink` and `symmetric-relay`, and two pairs beside a busy loop, showed no difference.

## Still open

- Detection needs two or more overshoots, and took up to 10 s of load. It is not stored across a restart.
- A bucket of 5 to 10 ms causes few drains, so it is often not detected.
- A ramp queues 21 ms at an RTT of 100 ms, against 56 ms before (model). At 200 ms it gains nothing.
- A bucket of over 150 ms is mistaken for a faster link whenever it is full.
