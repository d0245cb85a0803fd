# Thousands of downloads that start at once

## Problem

At [full size](whole-network.md), one 5 Mbit/s relay in each run kept circuits waiting for 1.16 and 1.44 s when the bulk flows began,
and one admission took 1.14 s. An earlier commit had no such wait.

## Reproduction

A temporary patch logged, ten times a second, each relay's estimator state, its bytes by rank and its circuit count, and the rank and
TCP state behind every wait of 450 ms.

| Network, at `aee9a65` | Longest wait |
|---|---|
| 15 slow relays with the full size's 25 bulk flows each, on 5 cores | 0.38 s |
| 180 such relays on 12 machines | 0.43 and 0.54 s |
| 15 with 70 flows each, 22 runs | 0.58 to 2.2 s; 11 runs over 1 s |
| 150 with 50 flows each, on 12 machines (`scenarios/crowded-network.toml`) | 0.98, 1.27 and 1.57 s |

So the average load does not cause the miss. It takes a relay with about twice that, near its circuit limit. The waits were on sockets
with an open window: we had suspected retransmission timeouts, the per-socket limit and the pacer's debt from heartbeats, and none was the cause.

## Two causes, both in the uplink test

**Padding used the progress floor.** The wake brings new circuits and a dip of the estimate, and either starts [the test](uplink-test.md).
The downloads' first flights are interactive, so the floor has half of the uplink, and 32 padding flows with a large cell each took
up to half of that. Padding needs no progress, and is now never promoted (`e9ad6fe`).

**A test that timed out left no limit.** In half of the small runs at `c4ee035`, one relay confirmed no three pulses in 5 s, although the estimate
was flat at the link rate. Clients avoid relays that refuse, so that relay received everything that its neighbours had refused: from
170 to 520 circuits in 1.5 s. The tested limit now outlasts the timeout (`fc8709c`).

`crowded-network`, three runs each, 450 relays in all:

| Version | Longest wait, s | Relays with a wait over 0.5 s | Slowest admission, s | Goodput, Mbit/s |
|---|---|--:|---|--:|
| `aee9a65` | 0.98, 1.57, 1.27 | 176 | 0.81, 1.07, 1.19 | 135 |
| The limit outlasts the timeout (`eecac8e`) | 0.91, 1.08, 0.89 | 148 | 0.61, 1.25, 0.59 | 125 |
| **And padding is not promoted** | 0.77, 0.52, 0.65 | 12 | 0.78, 0.45, 0.54 | 131 |
| The same at `e9ad6fe` | 0.69, 0.56, 0.74 | 17 | 0.36, 0.43, 0.61 | 127 |

The second row includes unrelated commits. Its limit matters most in the small network, where the circuits of the fullest relay fell from
293–507 to 183–239, and the longest wait to 0.55–0.69 s in five runs. Goodput covers only 2 s, and is lower since twice as many circuits
are refused. In all these runs the worst machine's packets were 18 to 100 ms late during the wake.

We nearly dropped the padding change, because the small network showed no gain from it (mean longest wait 299 against 307 ms). There, most
relays had finished their test before the wake.

At full size, in one run at `ef0c6d4`, the longest wait in this phase was 0.58 s and the slowest admission 0.71 s. That run still
[missed P4 earlier](whole-network.md#what-still-misses), on one fast exit.

## Tried and dropped

Each was added to the third row, in three runs.

| Idea | Longest wait, s | Relays over 0.5 s |
|---|---|--:|
| A floor that is 550 ms behind gets four bytes for each interactive one, instead of one | 0.97, 0.70, 0.52 | 11 |
| While the floor is behind, the estimate limits admission as if it were a capacity | 0.58, 0.75, 0.59 | 15 |
| Without a capacity and without bulk writes, pulses start at 20% instead of 1% | 0.55, 0.53, 1.16 | 11 |

The last one also raised the relays whose estimate overshot by a quarter from 5 to 21, and its worst run had packets 185 ms late.

## What remains

- On up to 6% of the relays, one cold pulse proves 0.8 to 1.1 MB/s on a link of 0.625. We suspect its short span, in which handshakes and
  ACKs are charged before they leave. The FIFO overflows, loss cuts the estimate to 0.35, and it needs over 2 s to return. The longest
  waits that we traced after the fix all followed such a cut.
- The slowest admissions are on links with a round trip of 150 or 190 ms during the wake. Two retransmissions there take a second; we did not capture them.
- `typing-1000` had a wait of 1.06 s in one of 44 runs, most of which shared their cores with another. One pulse met a delay of 7 ms at 1.4 of
  6.2 MB/s and counted as full. The next began at 1% and took a second, while 1,080 flows waited in the floor. The third idea above was meant for
  this, but 22 pairs of runs showed no difference (0.34 to 0.60 s without, 0.34 to 0.68 s with it), and did not contain the event.
