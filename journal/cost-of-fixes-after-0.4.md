# What the first fixes after 0.4.0 cost a busy relay

The fixes of servers' windows, datagrams and memory changed the read and write paths. So we ran `busy-exit:symmetric` and `busy-middle:symmetric` with 8 s of load, in real time on an idle machine of 32 cores.
`96198ee0` and `90a268bf` alternated, three runs each. `07509fea`, which changes an exit's restorations and memory shares, came later.

| | `96198ee0` | `90a268bf` |
|---|---|---|
| Exit, excess p99 in ms | 20.7, 19.9, 21.7 | 62.2, 23.3, 18.8 |
| Exit, Gbit per CPU-second | 0.53, 0.70, 0.69 | 0.63, 0.67, 0.68 |
| Exit, peak memory in MiB | 310, 308, 313 | 333, 318, 325 |
| Middle, excess p99 in ms | 20.5, 21.0, 23.0 | 22.5, 18.8, 21.9 |
| Middle, Gbit per CPU-second | 1.02, 1.07, 1.07 | 1.07, 1.06, 1.13 |

The new exit's first two runs missed the emulation's target (packets 23 and 5 ms late at p99, against 4), so only its third is a result. That one shows no cost in delay, about 2% in CPU time and 4% in memory.
No stream failed in any of the twelve runs, which is why CI now requires that of both scenarios.

**Not traced.** In virtual time, the goodput of `service-faults` was 5 to 11% below that of 0.4.0 in four seeds, and that of `service-saturated` 2 and 8% in two.
The first fixes of services alone cost nothing there. The client's new limit at small hops ([k09](bugs/k09-client-fills-small-hop.md)) and the servers' windows are the next things to rule out.

Four more seeds of `service-saturated`, with 10 s of load, show no loss: 13.4, 12.1, 12.6 and 11.6 Mbit/s with 0.4.0, and 12.9, 11.8, 14.9 and 12.1 with `b72fde2c`.
The 95% interval of the difference is -1.1 to +2.5 Mbit/s, so the two earlier seeds were within the noise. `service-faults` was not repeated.

## After the work on speed

`96198ee0` and `0dd08609` alternated on an idle machine of 32 cores, with seeds 91801 to 91803 and 10 s of load at the busy relays. `symmetric-50` and `browsers-8` ran side by side, on 16 cores each. All runs had valid timing.

| | `96198ee0` | `0dd08609` |
|---|---|---|
| Exit, excess p99 in ms | 34.0, 18.3, 18.2 | 12.5, 17.1, 20.1 |
| Exit, downloads in Mbit/s | 747, 751, 741 | **644**, 751, 750 |
| Exit, Gbit per CPU-second | 0.77, 0.73, 0.66 | 0.61, 0.78, 0.74 |
| Middle, excess p99 in ms | 21.9, 22.5, 20.3 | 22.2, 22.8, 19.1 |
| Middle, Gbit per CPU-second | 1.37, 1.32, 1.27 | **1.12, 1.18, 1.21** |
| `symmetric-50`, excess p99 in ms | 7.0, 5.8, 6.2 | 6.3, 7.5, 8.7 |
| `symmetric-50`, downloads in Mbit/s | 41.1, 40.9, 40.8 | 41.1, 40.9, 41.1 |
| `symmetric-50`, the middle's Gbit per CPU-second | 0.28, 0.27, 0.26 | 0.24, 0.26, 0.29 |
| `browsers-8`, the slower page in s | Unfinished, unfinished, 12.1 | Unfinished, 12.8, 12.0 |

The new middle relayed 5 to 18% less per CPU-second in all three pairs. The first new run was slow in all four scenarios, and the third faster in the other three, so the host explains a part.
Reading the changes to the forwarder showed no new work per cell. The exit's run with 644 Mbit/s was not traced.

A second batch compared `b72fde2c`, from before that work, with `e66af502`, on seeds 91811 to 91815. The middle had 1.02, 0.90, 0.78, 0.92 and 1.07 Gbit per CPU-second before, and 1.03, 1.02, 0.94, 1.00 and 1.02 after.
So the work on speed shows no cost there, and one build varies by more than the difference above. Whether the earlier fixes cost something remains open.
