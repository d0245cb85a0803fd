# The cold start

[The rate controller](rate-controller.md) has replaced this design.

## Problem

A relay that has never been loaded estimates 4 Mbit/s. That failed at both extremes.

- When 55,000 streams opened on [6,500 relays](whole-network.md), a few fast relays kept cells waiting for 3.8 to 7.9 s.
- When 300 downloads woke on slow relays, added p99 was 106 to 388 ms ([finding 20](promise-check.md)).

A minimum rate for each waiting flow (`5729218`) had been written without a reproduction, and overflowed slow relays.
"Model" below is the simulation in `crates/finchway-scheduler/tests/uplink`.

## Fast relays: what happened

We suspected the decay of an unused estimate, because the affected relays ended at 2 to 4.6 Mbit/s. That was wrong: every
idle relay ends there. Jitter of 8 and 20 ms on a relay with 1,500 links did not reproduce it either, probably because the
links' `min_rtt` included it. A delay that begins *after* the links exist did: 30 ms kept the estimate at 4 Mbit/s for
4.5 s. That is now `scenarios/opening-burst.toml`.

Traces from 720 relays on overloaded machines then showed more. The estimate did not stay at 4 Mbit/s; it collapsed to the
minimum within 2 s. The delay was not common to all links, as we had modelled it, but scattered from 0 to 700 ms.

1. Nearly all writes were one segment, and [their probes](probes.md) discarded delays of 3 to 50 ms. Mostly long ones remained.
2. Of a few widely scattered samples, the lowest octile is high by chance.
3. The drain that followed measured the relay's light traffic as the link rate. Each one halved the estimate, five times a second.
4. No pulse peaks under light load, so nothing undid that. At full size a tenth of the unsaturated relays sat at 2 Mbit/s or less.

## Changes (`d057be3`)

The last column is the model's use of an 80 Mbit/s link in the first 2 s, with RTTs of 10 to 300 ms and a foreign delay
of 0, 10 or 30 ms. It is the mean of nine seeds, and 63% with all rules.

| Rule | Without it |
|---|---|
| Without a capacity and without bulk writes, large pulses replace drains. A drain works by withholding bulk; here it could only delay heartbeats and new circuits | 33% |
| Those pulses wait 80 ms longer, and are repeated only if the delay outlasts their own queue. This ends the search at once on a link of the estimated rate | 49% |
| A pulse ends as soon as near peers have shown 1.7 times the estimate | 39% |
| The spread of the samples beyond 20 ms is subtracted from the queue | Under scatter: 22 missed bounds instead of 2, and a full FIFO |
| An unused estimate returns to its safe value from below too | Its test fails |

| | Before | After |
|---|---|---|
| 6,500 relays: longest write wait in the opening burst | 3.8 and 7.9 s | 0.55 s (worse of two runs) |
| 720 relays on overloaded machines (a draft) | 3.3 s | 1.5 s, on a relay whose pacer was not the limit |
| `opening-burst`: longest gap | 2.29 s | 0.83 s; 0.89 to 1.06 s in three runs that were short of CPU |

The cost falls on links below 4 Mbit/s that are flooded with circuit requests before any bulk: 141 ms of queue in the first
2 s at 3 Mbit/s (model). Under a delay that varies by 50 ms, the search sometimes fills the FIFO on reaching the link rate.
A sudden constant delay of 60 ms still stops the growth for about 2 s.

## Tried and dropped

All but the last ran only in the model, and were not committed.

| Idea | Result |
|---|---|
| Repeat large pulses for any sender without a capacity, bulk or not | Four and ten senders on one link: p99 52 ms instead of 9 |
| Take a pulse's base delay from its own first samples | 60% instead of 38% under a constant delay. But under scatter those samples are random, and the queue doubled |
| Largest pulse 12 or 16 ms instead of 30, for a smoother start | 102 and 80 missed bounds instead of 59: slower under jitter, and less fair |
| Let one low upper bound take back the previous increase | Worst start 94 instead of 121 ms, mean 28 instead of 30. Not worth a rule |
| Let the search end any drain that has starved bulk | Drains and searches alternated for 12 s on `greedy-flow-first`. It now does so once |

## A slower idle network flatters the result

The typing scenarios reported a negative added p99 on `bee00e8`. Their idle p99 had risen from 73-75 to 84-97 ms: ten sessions
offer about 4.7 Mbit/s, and all slow exchanges came 0.2 s after they started.

We first blamed the deferred cost of ACKs, which never expired. That was a bug (`f36bdf9`), but fixing it changed nothing here.
The first pulse ended with a deficit at half the rate, although no traffic was bulk. Ending the deficit once a probe shows no
queue (`aea12ac`) removed the spike from 140 to 71-75 ms on new links. After 5 s of silence, as in the full scenarios, most of it
remained: the idle p99 was 74-96 ms in 18 runs. Applying the rule to all pulses broke the model's test of a second sender's share.

Our next suspect was the first round trip of the deficit, before any sample arrives. That was wrong too, and skipping it left a
1 Mbit/s link with 144 to 500 ms of queue (model). A trace showed the cause. The estimate rises only to a delivered rate, so under steady
interactive load it equals that load. Each pulse then proves a few percent more, and the rule required 10%. Without that
condition, deficits last at most 25 ms instead of up to 80, and the idle p99 was 72 and 74 ms in two runs.

## The last pulses of a cold start

A steep pulse was 30 ms high, and the last one of a series queues nearly all of that. Three relays reach their rate together, so
the first 6 s of a surge added 19 to 100 ms at p99. Fixed lower heights had failed under jitter (see above), so the height now follows the
noise: 14 ms, plus five times the jitter and a sixteenth of the RTT, up to 30 ms.

| Extra height | Missed bounds (model) | Surge, added p99 in eight runs of four networks |
|---|---|---|
| 30 ms times the excess | 14 in eight seeds, 18 in twelve | 19, 38, 43, 53, 55, 59, 67, 100 ms |
| 12 ms times the excess | 200 in eight: small pulses need the slope too | |
| 30 ms times the excess, capped by the noise | 31 in twelve, ten of them cold starts under scatter | 17, 21, 26, 26, 28, 28, 29, 63 ms |
| The same, with the full height while there are no samples | 26 in twelve | Not repeated |

The cost is in the model's marginal cases, mostly a second sender's share of 0.40 against a bound of 0.41. Steady use did not change.

## Slow relays

Finding 20 had four parts.

- **The requests.** 300 of them are 180 kB of low-rate cells, or 144 ms at 10 Mbit/s. Chat cannot outrank them. This is the
  stated limit of P3.
- **Admission.** A 4 Mbit/s relay admitted twice its limit. It now [tests its uplink](admission.md).
- **Free ACKs.** The pacer bounded their debt below the floor's overdraft, so while the floor was busy they cost nothing.
  Later writes now pay the rest (`a1c2cfe`).
- **Probably the harness.** At the wake, all three relays saw the same 130 to 150 ms, including links that share no FIFO.
  Its single delay process was carrying the server's initial windows then.

On `cold-wake`, in one pair of 10 s runs, the p99 of the three FIFOs fell from 58, 34 and 25 ms to 32, 7 and 10 ms. Added
p99 only fell from 101 to 84 ms; three 20 s runs on shared cores gave 52 to 92 ms. The independent harness, at 10 Mbit/s,
gave 105 ms before and 255 to 372 ms in three runs after. In a traced run, chat was slow for the first half second only.
So P3 is still missed during a mass wake, and the scenario's bound is 150 ms.
