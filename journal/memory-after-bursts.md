# Memory at a busy exit, and after a burst

Figures are single runs on 6 AMD EPYC vCPUs.

## Resend buffers

`busy-exit` refused circuits at the default `max_queue_memory`. Each resend buffer was a ring that
doubled and kept its size, and together they took all of the 256 MiB up to which buffers grow.
Exact chunks of up to 8 KiB (`059315b`) hold the same load in 165 MiB, and RSS fell from 520 to 400 MiB.
Admission now also counts a stream as 4 KiB, and not as the 10 KiB of a link with TLS state.

## RSS under continuing load

In a shortened `busy-churn`, a surge raised RSS to about 390 MiB. We wanted it to fall while the link
stayed full.

| Variant | RSS after the surge, MiB |
|---|---|
| Cell pool emptied every 100 ms; huge pages whenever busy | 294, then rising to 375 |
| The same; no huge pages once RSS is 24 MiB below its peak | 337-342 |
| A pool of 128 cells, emptied every 20 ms | 317-321 |
| No pool (`5b7846c`), chosen | 248, then rising to 314 |

A pool reuses the same buffers for ever. They stay scattered over the pages of the burst, so no page
becomes free. Without one, RSS follows the queues. The price is an allocation per cell, about 0.02 core
at 1 Gbit/s.

We blamed the rise in the first row on `khugepaged`, whose default rate of 1.6 MB/s would fit, and added the
second row's rule (`799ac06`). That was at least partly wrong. The last row rises without huge pages,
because the queues themselves grow from 70 to 165 MiB in this workload's first minutes. The rule stays,
since `khugepaged` can refill released gaps, but we have not measured it by itself. Its cost is that a
relay gets no new huge pages until it returns to its peak.

Over 30 minutes RSS was 323 MiB before the surge, 434 at its peak and 320 at the end. All of the surge is
returned, and the scenario's bound of 70% of the peak is still missed. Meeting it needs smaller
steady queues. We suspect windows that grow during a transfer's first two seconds of higher weight.

## What held the budget

`busy-exit` began to refuse circuits again, and a shorter `busy-churn` refused 500 during its surge. We logged the
distribution of every kind of holding once a second. Figures from here on are single runs on 8 vCPUs.

| `busy-exit`, MiB | 4 s after the downloads start | Steady |
|---|--:|--:|
| State of circuits, streams and links, as admission counts it | 166 | 166 |
| Resend buffers of 8,000 low-rate streams, which are acknowledged lazily | 57 | 60 |
| Resend buffers of 2,000 downloads | 90 | 84 |
| Their unread bytes in the kernel, which count above 256 KiB each | **348** | 37 |

There were three separate causes.

**Growth ignored state.** Buffers grew up to 50% of the limit, and admission added the state, here 32%, before
comparing with 80%. So growth alone could cause refusals. Growth now also stops when buffers and state together
reach 70% (`9ea7b25`). The table was taken with this rule, and that run still refused circuits.

**The kernel autotuned.** One unlocked read of 32 KiB enlarged a receive buffer to as much as 500 kB, since the growth is
quadratic in the step. The earlier rule locked a buffer by the size of the *previous* read. `tcp_rcv_space_adjust`
compares the bytes read in a round trip, less those still unread, with their earlier maximum. So it acts only
when a read nearly empties the buffer, and a locked buffer drops segments only when it is full. `d075a60` locks
by the kernel's own comparison, which replaces three conditions and a timer. Reads also no longer follow the
circuit's credit, which had kept some windows at 170 kB for a stream of 46 kB/s.

| | Unread bytes, MiB | Overflows in about 30 s | Longest gap of a download, ms |
|---|--:|--:|--:|
| Before | 348 at the peak | 22,900 | 6,523, 7,026, 484 |
| The new lock | 72 | 6,200 | 1,758 |
| Reads follow the stream's rate too | 53 | 4,600-9,000 | 487-507 in six runs |

The kernel still dropped one segment in one of three runs that we counted. Its sender backs off for about as long as
the window stays closed, which is why the small buffers matter for progress too.

**Queues outlived their transfer's speed.** Under churn, 1,000 transfers queued 150 MiB, or 1.3 s of the uplink. A tenth
of the queues exceeded 370 KiB. A short transfer has a high weight, so it empties its queue, and its window
triples. When it loses the weight, that queue drains at 60 kB/s. Such memory is elastic only over seconds.

| Variant | Queues, MiB | Kept |
|---|--:|---|
| None, after 30 s | about 120, and still rising | |
| A stall ends at the next arrival, not at the next drain | 116 | no |
| Also no allowance for stalls while over 8 flows wait | 117 | no |
| No growth once queues exceed the initial windows by 0.5 s of the uplink | 90, level | yes, at 0.4 s |

We were sure of the stall allowance, because a calculation gave 130 MB for it. It had no part in this.

With the limit, the short `busy-churn` went from 305, 516 and 329 MiB of RSS before, during and after the surge to
244, 447 and 259, without a refusal.

Not built: an equal share of the free memory for each waiting flow. That bounds the sum too, but a single page load on
a busy relay would get 80 kB per round trip. A shared limit binds only when fast transfers are many.

### At several Gbit/s

The middle of `cpu-bound` holds 30 MiB of queues in the steady state, three writes of 128 KiB per download. Its peak comes
at 3 s, when the downloads lose their high weight at different moments.

| Limit on standing queues | `cpu-bound`: the middle's peak RSS, MiB | `busy-workers-1`, Gbit/s |
|---|--:|--:|
| 0.5 s of the uplink | 101-145 | 2.9 |
| 24 MiB and 12 KiB per waiting flow | 76 | 1.9 |
| 0.4 s, at most 128 KiB per waiting flow, at least 24 MiB (`9d8dcb1`) | see [capacity](capacity-0.1.md) | 2.3 |
| 8 MiB | 83, with a tenth less throughput per CPU-second | not run |

Identical runs of `busy-workers-1` differ by as much as these do. We still chose the third row, because the second
shortens a CPU-bound relay's writes by construction. Neither a purge delay of 0.2 s in place of 4 s nor disabling
huge pages lowered the peak.
