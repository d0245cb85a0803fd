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
