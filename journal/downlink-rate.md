# The downlink's own rate

This describes 0.1.0. [Announced rates](ingress.md) have replaced the downlink budget.

## Problem

The [downlink budget](downlinks.md) took its rate from the uplink's estimate. Findings 23 to 26 of the
[promise check](promise-check.md) showed where that fails. With 100 downloads through an exit with 50 Mbit/s up and 10 down,
the FIFO stayed full for as long as the load lasted, and chat never finished.

Our first guess was the estimator's Compete phase, which hid the queue from the budget. It did, but traces showed that the
budget could not have helped. Its rate was too high, and it never withheld the read of a starved stream. Each download then
moved under 40 kB/s, so all of them ranked as interactive, and no write was probed. That state sustains itself.

## Design

| Part | Reason |
|---|---|
| The rate is the arrival rate between two late heartbeats | A link with a queue is busy, so no probing is needed. It read 1,130-1,165 kB/s of payload on 10 Mbit/s links |
| A relay's writes wait for the budget | A write makes room in a queue, and that invites the input. Queues then stand where priority and the floor apply, and reads need no queue of their own |
| Input is charged when invited, or else on arrival | Low-rate cells, control frames and restored credit were charged late or never |
| A stream's first three requests are spaced by their answers | That works before any rate is known |

Each row below removes one part from an early version with a bulk threshold of 5 ms. Two 15 s runs, seven at a time on
7 vCPUs. Figures are the worst class's added p99 in ms, from 6 s after the downloads start. The symmetric exit has 10 Mbit/s,
40 downloads and 8 uploads.

| Without | Exit, 50 up and 10 down | Symmetric exit | `symmetric-slow-exit` | Other effect |
|---|---|---|---|---|
| Nothing | 38, 60 | 56, 189 | 34, 54 | |
| Writes that wait | 379, 417 | 98, 248 | 34, 39 | Symmetric uplinks are 93-97% used, not 83-88% |
| Spaced requests | ∞, ∞ | 54, 66 | 49, 60 | The surge demotes a 112 kbit/s stream for good |
| Restoring the uplink's estimate after a downlink queue | 43, ∞ | 61, 64 | 56, 57 | The same once; symmetric exit 76-82% used |
| `TCP_WINDOW_CLAMP` after each read | 44, 51 | 54, 65 | 57, 108 | |
| An 8 KiB window for new streams | 54, 61 | 42, 55 | 54, 57 | |
| Marking a stream that fills a narrow window as bulk | 43, 43 | 50, 98 | 62, 64 | Jain index 0.73 once |
| Early reads | 44, 53 | 57, 64 | 51, 70 | Symmetric exit 80% used |

The first two parts are clearly needed. The others are within the noise of two runs, and we kept them for what traces
showed: an unlocked read that took a buffer from 16 to 104 kB, and downloads that stayed interactive for 15 s and starved
every new request.

Waiting costs a symmetric link uplink time that it cannot regain. Thresholds of 5, 15 and 25 ms used 86, 92 and 96% of the
symmetric exit's uplink, and the asymmetric exits added 38-60, 39-40 and 50-63 ms. We chose 10.

## Result

`aee9a65` against `72bb3e6`, which also has other changes to the estimator and to priority. Three alternating runs, six at a
time on 7 vCPUs, with `--idle 5s --warm-up 6s --loaded 15s`. The worst class's added p99 in ms:

| Case | Before | After | Bottleneck use, % |
|---|---|---|---|
| `asymmetric-exit` (30 up, 15 down) | ∞, 2,828, 55 | 38, 36, 52 | 94-100 to 94-95 |
| The same with 50 up and 10 down | ∞, ∞, ∞ | 69, 41, 44 | 100 to 95-96 |
| The same with 30 up and 15 down at all three relays | 42, 5,356, 68 | 36, 54, 40 | 96-98 to 96-98 |
| `symmetric-line`, unshared circuits | 104, 71, 82 | 48, 193, 65 | 91-95 to 92-95 |
| `symmetric-line`, chat that shares a circuit | 2,417, 967, 754 | 43, 47, 55 | |
| Symmetric exit | 104, 127, 100 | 82, 64, 47 | 90-93 to 94-95 |
| `symmetric-slow-exit` | 65, 67, 72 | 75, 61, 64 | 94-95 to 87-91 |
| `exit-downlink` | 33, 47, 39 | 39, 37, 42 | 95-96 to 93-94 |
| `symmetric-churn` | 32, 30, 32 | 37, 66, 26 | 92-94 to 87-88 |
| `symmetric-short-fifo` | 23, 23, 27 | 44, 36, 36 | 94-97 to 89-94 |

The old build missed P4 in ten of these runs, and the new one in none. The shared chat owes its gain mostly to the
separation of streams in `5cf8c0d` and later: with this change alone it still added 0.5 to 3.8 s. Relays with a few short
transfers lose about 5% of their throughput and gain nothing.

The first 6 s after the downloads start on idle relays (`--warm-up 0s --loaded 6s`), without the shared chat:

| Case | Added p99, ms | Longest wait for data, s | Drops |
|---|---|---|---|
| `asymmetric-exit` | 3,014-3,145 to 250, 304, 2,320 | 2.9-3.2 to 1.6-2.1 | 245-329 to 0 |
| `symmetric-line` | 803-868 to 218-322 | 1.6-1.8 to 1.2-1.3 | 0 |
| Symmetric exit | 1,519-2,015 to 195-235 | 2.1-2.5 to 1.3-1.6 | 0-58 to 0 |

`typing-burst` went from 30-34 ms to 13, 13, 14 and 56 with `1e0d7e4`.

Random scenario 900 went from 32, 50, 35 to 38, 43, 44 ms. Scenario 946, whose clients are the bottleneck, went from 36, 280,
139 to 142, 120, 184. Scenario 949 went from 53, 23 to 42, 64, and its symmetric exit, which mostly receives uploads, fell
from 92-96% to 62-73% use. Five new seeds with a slow symmetric relay had valid runs, at most 32 ms before and 44 after.

## Wrong turns

- **Small handshake windows in a burst of connections.** The kernel derives its autotuning threshold from the handshake's
  window, so 4 KiB windows grew to 110 kB on unlocked reads. Their bursts were also too small to mark a download as bulk.
  With both repaired, the last first byte still took 1.1 to 2.2 s, against 1.4 to 2.6.
- **Predicting the window that a read opens.** Two models booked up to 2.5 MB that never came, and missed real bursts.
  `tcpi_rcv_wnd` is exact.
- **Charging all arrivals in full.** When the budget starts, senders hold 32 KiB per circuit. Its arrival stopped every
  write for 0.9 s, although writes were not inviting it. Such input now stops only bulk.
- **Charging no bulk arrival instead.** Eight uploads that resumed together with restored credit then went unnoticed. The
  symmetric exit added 67-86 ms, and 44-64 ms once they were charged (`4ce6bc1`).
- **Charging overdue grants in full.** They ignore the budget, so a hundred of them held a guard's interactive writes. Six of
  nine runs added 104-209 ms, and none of nine over 45 ms with `72bb3e6`.
- **Trusting any late heartbeats.** With 20 ms of jitter, the estimator's resolution alone passed for a queue. Each false
  sample pinned the rate, and goodput fell from 15 to 1-9 Mbit/s. Now only a delay above the resolution counts, and an estimate
  restrains growth in proportion to the queue time behind it: 13-16 Mbit/s.
- **Spacing only the first request.** A download over TLS begins with the second or third.
- **Ending a request's turn by a timeout alone.** A queue longer than the timeout broke the clock. 300 streams that woke on
  symmetric 10 Mbit/s relays overflowed the FIFO for over 10 s in two of three runs. With the request's ACK as evidence, none of
  six dropped a packet. A fixed count then made `wake-all` miss P4 (1.4 s), so prompt answers raise it (0.7-0.9 s).
- **Paced grants at clients.** Chat gained 5 ms, but a 300 kB fetch took 1.5 s instead of 0.5. Grants in turns erase the
  guard's preference for short transfers.

## Writes before grants (`6e2a8a6`)

Scenario 949's loss reproduced as `symmetric-uploads`: 67% use, against 95% before. A trace of the budget's debt showed a priority
inversion. Grants for empty queues were allowed up to 12 ms of debt and bulk writes up to 10, so the grants held the debt at 12 for half a
second while no queue drained. Then all queues were full, nothing was granted, and the downlink idled for as long.

Three 14 s runs each. Goodput of the uploads in Mbit/s, then the worst class's added p99 in ms:

| Grants / bulk writes / cap of arrivals, ms | `symmetric-uploads` | `asymmetric-exit` | `symmetric-line` | `symmetric-slow-exit` |
|---|---|---|---|---|
| 12 / 10 / 15 | 5.3-5.8 | 40, 54, 56 | 56, 64, 98 | 56, 74, 109 |
| 12 / 14 / 15 | 7.4-8.1 | 37, 38, 49 | 67, 118, 348 | 49, 53, 64 |
| **10 / 13 / 15** | 7.2-7.7 | 35, 38, 47 | 58, 69, 81 | 35, 59, 80 |
| 12 / 16 / 19 | 7.7-8.3 | 38, 39, 45 | 78, 88, 97 | 62, 88, 89 |
| 12 / 16 / 15 | 7.3-8.1 | 164, 270 (two runs) | | |

The last row shows the other bound: arrivals must be able to stop bulk writes. Only the gain in goodput is beyond the noise.

## What remains

- A surge misses P3 and P4. Its first windows alone take 0.9 s for 100 streams at 15 Mbit/s, and an idle relay's uplink
  estimate stays near 4 Mbit/s while the downlink's delay spoils its pulses. Holding requests for the uplink's pacer, or the
  budget to 1.5 times that estimate, cut `asymmetric-exit`'s delay to 0.2-0.3 s but raised the wait for first bytes to 2.8 s.
- In one run of `symmetric-line`, the middle wrote a third of its rate for a second, and chat was 1 s late. The probable cause
  is a drain that takes the rate of waiting writes for the uplink's. Untried: no rate measurement while the budget holds writes.
- Beside a greedy download that started first, the relay got 2.4-4.1 of 20 Mbit/s, against 3.2-4.1 before.
- `home-relay` moves 6.5-6.7 instead of 6.0-6.2 Mbit/s if a circuit may wait 2.4 s for credit, not 1.2, and still send large
  cells. That confirms the cause of its lost goodput. We kept 1.2 s: the added p99 rose from 10-15 to 21 ms, and the longest gap
  from 0.3 to up to 0.44 s.
