# Where a queued cell lives

**Problem.** The data path was designed to allocate nothing per cell. Its pool kept 120 MiB after a burst, so
[we removed it](memory-after-bursts.md), and every cell then cost an allocation at every node. At the middle of
`cpu-bound` the allocator took 9% of the CPU time, and per-cell lookups and prefetches about as much.

## Options

Totals vary by 15% between identical runs, so we compare shares of `perf record` samples. The ciphers, whose work is
fixed, had 19-21% in all of them. Two alternating runs each, on 8 vCPUs.

| `cpu-bound`, middle | Allocator, % | Copies, % | Other user code, % | Gbit per CPU-second | `busy-middle`: peak RSS, MiB |
|---|--:|--:|--:|--:|--:|
| One allocation per cell (`80cac59`) | 8.3, 9.3 | 9.6, 9.4 | 17.7, 18.3 | 3.37, 3.34 | 252-264 in earlier runs |
| Batches of 2 cells | 7.2, 7.5 | 10.3, 10.2 | 16.3, 16.3 | 3.48, 3.24 | 252, 261 |
| **Batches of 4 cells** (`64dffc5`) | 6.0, 6.1 | 11.4, 11.2 | 14.4, 14.3 | 3.49, 3.47 | 268-297 |

A batch is a run of consecutive cells of one circuit in one read. They share an allocation, a table lookup, a scheduler
update and a command between workers. Four gain about 4%, and cost about 20 MiB on a busy middle, since a batch is
freed only with its last cell and there are more size classes. We took the CPU time. The values above 283 MiB are from
runs with a shortened warm-up, which include more of the moment at which all downloads start.

The ends of a circuit allocate nothing for a cell. They open it on the stack, and build it inside the write buffer.
That last step saves two copies within the L1 cache, which was too little to measure.

**A pool on top of batches** (`3379059`, removed in `55e0e8a`) reuses the most recent of 64 buffers, and frees every
sixteenth so that none pins a page for ever. We expected hot buffers to shorten the copies too. In two runs each of
`busy-middle`, the allocator's share went from 4.4-4.7% to 4.1-4.2%, copies from 5.9-6.7% to 6.6-6.7%, and the total did
not move. What remains are small allocations, such as those that rustls makes for each record.

Not built: slices of a shared read buffer. They save a copy, but one small cell of a stalled circuit would hold
the whole buffer, outside the memory account.

## Other attempts

| Change | Result | Kept |
|---|---|---|
| Thin LTO with one code generation unit | 1% in `cpu-bound`, nothing in `busy-middle`; six runs, on an overloaded host | no |
| Huge pages always, and never split | 7% in `cpu-bound`, nothing in `busy-middle`, and 20 MiB more; the same runs | no |
| Sleeping 1 ms between iterations, not 0.5 | 0.59-0.64 against 0.60-0.64 core, and 0.7 ms more at the median; three runs | no |
| Exit reads of a whole turn, not of one round trip's data | 3.01 and 2.99 against 3.01 Gbit per CPU-second | no |

No function of ours exceeds 2% of `busy-middle`. The kernel has 47%, of which `sendmsg` is 28; ciphers have 13% and copies 7%.

**250,000 circuits** had seemed to cost 9-21% against 2,500. In another pair of runs they carried 3.6 against 3.4 Gbit/s, and no function's
share of the profile rose by more than 0.9 points. The sweep's list of keys takes 0.7%. We found nothing to fix.

## Two suspected regressions

**One stream** was said to have slowed from 1.3 to 1.6 s per GiB. We could not reproduce a difference. In three alternating
rounds of four `curl` downloads through `testnet up`, all but each round's first took 1.82-2.24 s at the baseline `a843b42`,
1.77-2.19 s at `80cac59` and 1.81-2.14 s at `9d8dcb1`. Every node needs 1.5-2.2 CPU-seconds per GiB, nearly half of it in the
kernel and a quarter in AES-GCM.

**The exit of `cpu-bound`** lost 8% between `80cac59` and the [new receive buffer lock](memory-after-bursts.md#what-held-the-budget):
3.04-3.11 against 2.80-2.88 Gbit per CPU-second. Its windows are now about 150 kB, where autotuning gave 230, and
`epoll_wait` and socket options take 3% more. We first blamed the read size, which the last row above rules out. We kept the
lock, because autotuned windows made a busy exit refuse circuits and stall downloads. A fifth of this exit's time is not its own:
each read's window update runs the emulated server's transmit path.
