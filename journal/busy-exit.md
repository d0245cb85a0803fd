# A saturated exit

## Pages beside downloads

`exit-pages` fetches 1.2 MB from servers 3 and 80 ms away, beside 20 downloads from each on a symmetric 50 Mbit/s line. Pages took 1.5 to 3.4 times as long as on an idle exit, and the distant downloads got four times the share of the near ones.

A flow's [weight](bulk-weights.md) falls while it is backlogged, and a short segment counted as the end of a message. But a server also sends one at each edge of its window, and a distant server has several openings in flight.
So distant downloads stayed young, and used up the share that is meant for pages. A stream now counts as backlogged if it has used its latest timed opening within a quarter more than a round trip.

| Virtual time, one seed each | Near page, times idle | Distant page | Near and distant downloads, Mbit/s |
|---|--:|--:|--:|
| Before, Linux 6.1 and 7.3 | 2.87, 3.44 | 1.47, 1.67 | 6.5 and 27.8; 7.8 and 27.4 |
| With the rule, 7.3 | 1.49, 1.50 | 1.08, 1.14 | 9.3 and 24.6; 10.2 and 24.5 |
| The same once relays [test their lines](uplink-test.md), 6.12, with a shorter run | 1.26, 1.35 | 1.04, 1.10 | 12.4 and 20.1; 13.3 and 19.8 |
| Counting every gap of such a stream as backlog (dropped) | 1.18, 1.39 | 1.08, 1.16 | 14.3 and 18.9; 13.6 and 19.7 |

Near downloads still get a third less. In a trace, both kinds had a weight near 1, but a near one's turns were 4 to 6 kB, and it waited 60 ms for each with a closed window.

The test of the line also shortened the late start of simultaneous downloads: the last first byte of `symmetric-50` came after 0.43 s instead of 0.75 (one run).

## 1 Gbit/s: first attempts

`busy-exit:symmetric` in real time on 16 cores, one run each. The first four ran while the host withheld some CPU time, and the last two missed an `emulation` target, so none is a result. They show that **one worker does not carry this load**.

| Build | Added; excess p99, ms | Uplink use, % | Downloads, Mbit/s | Jain | Longest gap, s | Cores | ns per byte |
|---|---|--:|--:|--:|--:|--:|--:|
| One worker, under the profiler | 34; 54 | 64 | 433 | 0.83 | 6.5 | 1.06 | 14.6 |
| Turns of at least 32 kB | 67; 86 | 33 | 144 | 0.71 | 3.7 | 1.08 | 28.7 |
| Whole turns also while requests wait | 120; 139 | 33 | 148 | 0.72 | 3.8 | 1.08 | 28.5 |
| Both, and no resizing within a quarter, under the profiler | 43; 62 | 69 | 481 | 0.85 | 3.1 | 1.04 | 13.3 |
| The same with two workers | 6; 25 | 96 | 724 | 0.86 | 0.85 | 1.29 | 11.8 |
| 0.3.0, one worker | 106; failed exchanges | 80 | 576 | 0.83 | 1.3 | 0.99 | 10.9 |

Some streams failed in each of the first four. None of the three changes was kept: we had guessed that resizing costs much, but all `setsockopt` calls take 2.4% of the time with or without them, and `getsockopt` 3%.
`sendmsg` takes 21% and `recv` 6%. No lock is among the 44 most expensive functions, so the budget's locks stay.
About 12% goes to visiting streams: `update_stream`, `poll_read`, `request_turn`, the sweep and the heap of timers. Each arrival and each turn adds up to three timers, so one timer per stream is the next thing to try.

The case `distant` has 30,000 streams to servers 1 to 150 ms away. It needs a limit of over 35,000 descriptors, and our hosts had 20,000. With 14,000 streams its downloads never started, at half a core: [they were refused](#descriptors-and-lookups).
With 1,500 streams on 50 Mbit/s it used 97% of the line and added 28 ms. It sends no name lookups.

## Why streams failed

We counted the worker's events each second, at half of the scenario's size. The host withheld up to 40% of its CPU time, so only the counts are exact.

| Cause | Evidence | Change |
|---|---|---|
| **Turns filled the memory.** A turn opened at least 1 ms of the line, or 64 kB, and 2,000 of them wait for their circuits | Sockets held 80 kB each, and elastic memory was at its limit. New streams were reset with `Overloaded` | A step is one transfer's share of 250 ms, and at least a first window. No such reset in the six runs of `busy-exit:symmetric` below |
| **Ordinary chat counted as a backlog.** One iteration at 1 Gbit/s reads more than four requests, and turns shrank to a segment while those waited | A backlog in up to 63% of the reports, with one to five requests held | The count scales with the rate. A turn's least size no longer depends on lateness |
| **Both floors were per iteration.** A round had 16 writes, and the servers' bucket kept 14 ms | With a third of a core, 19 iterations a second made 257 writes of the floor and 40 turns for 800 admitted downloads. Chat took 5.9 s | The floor has 4,000 writes a second, and the bucket keeps a whole iteration. With both, and a better prediction of answers: 1,800 writes and 330 turns for 600 downloads, and 0.3 s (one run each) |
| A worker that lags by 25 ms refuses circuits | `event_loop_lag` | None: that is P5 |

With half a core for that load, 20 of 1,000 downloads still had a gap of over 1 s, and one of 6.8 s. Most of those had an empty socket; we did not trace why their servers were silent.

## Less work for each stream

| Per second, at half the size | Before | After | Change |
|---|--:|--:|---|
| Visits by timers, with chat alone; with downloads | 6,700; 29,000 | 2,800; 10,400 | One timer for each stream, which follows its state |
| Checks for a lost segment | 3,000; 7,000 | 730; 780 | None behind a full buffer, and one after a message |
| Visits by the sweep | 20,000; 25,000 | 5,600; 10,700 | An idle stream of a far end is visited once a second. Any mutable access ends that, so no caller has to remember it |
| All updates of streams | 37,000; 101,000 | 18,000; 48,000 | Those, and one update for a write instead of one for each cell |

A turn that is due also replaces the peek, and a visit prefetches the stream. The host's speed varied twofold, so we have no time for any of these changes by itself.

We had taken the test with 100 stalled uploads for a failure of the memory rules, and gave downloads a larger share. That changed nothing: a peek returns at most 128 kB, and the stream then waited for its turn.
The immediate turn moved the slow count from 100 back to 105, where it had been before. The known issue remains.

## Equal shares

In virtual time at a quarter of the size, on Linux 6.12, with one seed, and both changes in one build:

| Change | Before | After |
|---|---|---|
| Servers that wait for the budget claim twice their rate. They take only what links leave, so a claim of 1.06 times that rate never grew | With all roles, the exit's downloads had 38 Mbit/s, and the others 72 and 68 | 60, 61 and 57 |
| A worker leads the others by one transfer's share of a round, not by 5 ms of the line | With two workers, Jain indices of 0.982 as an exit, and 0.953 with all roles | 0.988 and 0.971 |

Some real-time runs still have 0.84 to 0.93. In one trace the fastest downloads had started 1 to 3 s late, and kept the [weight](bulk-weights.md) of younger flows, 2 to 5, for 12 s.
The load is measured from 10 s after their start. That trace is from a host short of CPU, so it may not be the whole cause.

## One download from a near server

It got 438, 442 and 513 of 1,000 Mbit/s. The servers' own limit fell in steps and stayed flat, as it does [behind a policer](policers.md).

- About 0.2% of the segments were reordered, which at that rate is some in most readings. A reading now needs 2%.
- Only 80% of each lease arrived, and the rate made up for at most 18 kB of each. So every false measurement was a fifth below the previous one. That bound is now 1 ms of the line.

Together they gave 866 Mbit/s, and 888 over a path of 30 ms (`near-download`, one run each, on an idle host). On a host that withheld 11 and 18% of its time we got 746 and 452; the latter again had such a limit.

## At full size

Release builds ran in real time on a 32-core AMD EPYC guest, with seeds 711 to 713. Three runs shared it at a time, on 10 or 11 cores each, and two for 0.3.0. † marks a missed `emulation` target.
The build had the counters, and lacked the schedule of servers' flights.

| Run | Added; excess p99, ms | Uplink, % | Longest gap, ms | Jain | Cores | ns per byte |
|---|---|---|---|---|---|---|
| 0.3.0, six runs. One reset 16 downloads | -6 to 21 | 63 to 73 | 835 to 8,390 | 0.69 to 0.81 | 1.01 to 1.05 | 12.2 to 14.2 |
| One worker | 4, 7, 17; 24, 27, 38 | 87, 81, 73 | 504, 555, 695 | 0.84, 0.93, 0.90 | 1.03 to 1.08 | 10.3, 11.5, 12.9 |
| The default, which stayed at one worker in the second run and probably in the first | 4, 6; 24, 26 | 87, 82 | 540, 542 | 0.99, 0.96 | 1.02, 1.07 | 10.1, 11.3 |
| The default with two workers† | 5; 25 | 97 | 549 | 0.87 | 1.30 | 11.5 |
| `busy-all-roles` by default, its worst role | 7, 14, 4; 27, 34, 24 | 97, 97, 94 | 614, 651, 560 | 0.98, 0.97, 0.99 | 0.94 to 1.14 | 9.5, 10.0, 8.6 |
| The same with one worker† | 10; 29 | 89 | 581 | 0.97 | 1.00 | 9.7 |
| `busy-exit:symmetric:distant:few-descriptors`†: 13,500 streams | 47; 48 | 94 | 919 | 1.00 | 1.63 | 15.1 |
| `busy-10-gbit:exit`: 9.28 Gbit/s with seven workers, under `bandwidth_rate` | 1; 21 | | 467 | 1.00 | 4.44 | 3.8 |

**One worker is still saturated**, so an exit now has one for each 600 Mbit/s of its saved rates. Its first test gives only a lower bound on such a line, which can be below that.
The excess of about 20 ms at any load is the idle tail: the largest answers wait for a second flight.

### Where the time goes

The floor forwarder [takes 0.39 to 0.44 core](busy-relay-roofline.md) as a middle. An exit has half of its link traffic, and the same bytes again on servers' sockets, so we take that as its limit too: about 4 ns per byte.
The median above is 11.3, or 86% of 0.3.0's, against a target of 75%. At 10 Gbit/s, with nearly the same number of writes, a byte costs 3.8 ns. So the cost is per operation, not per byte.

| Share of a saturated exit's time, at half the size on a busy Intel host | Before | After the changes of timers and sweep, without link-time optimization |
|---|--:|--:|
| Worker, user space | 59% | 60% |
| Of all time: timers and turns; the sweep of streams | 11%; 6% | 8%; 3% |
| `sendmsg` with the emulated driver; `recv` | 15%; 6% | 11%; 6% |
| Socket options; the worker's other kernel time | 4%; 7% | 3%; 7% |
| Control and handshake threads | 9% | 12% |

No function of the user time has 4%. The hot instructions are the first loads of a stream, its socket, its channel and its two scheduler flows, which are separate allocations, and only a quarter of the heap was in huge pages.
Merging those allocations is the next thing to try.

## A second worker from the first start

An exit chose its workers from its saved rates, so it had one until its first restart. Even then it often kept one: on a line of 1 Gbit/s, 15 first tests gave lower bounds from 403 to 800 Mbit/s, and seven of them were below 600.

| Option | Verdict |
|---|---|
| Two workers for every exit on several cores | Rejected. A slow exit would wake twice as often, and its streams would change workers when they move |
| Execute the program again after the test, as in an upgrade | Not built. It must precede the first descriptor, and adds a way to fail to every first start |
| Move links to a new worker under load | Not built. A link's channels, streams and scheduler flows all belong to its worker |
| **A spare worker unless the line is known to be slow, which gets links from 300 Mbit/s** | Chosen. The test ends before the first link. An unused worker wakes ten times a second |

### With two workers

`busy-exit:symmetric` on a 32-core AMD EPYC guest, two runs at a time on 16 cores each, with seeds from 8200. The relay had four of them, and had two in the earlier batch.
The build also has [equal weights for similar ages](bulk-weights.md#downloads-that-start-seconds-apart), the prefetching below, and that day's changes to links and windows, so the gains are not those of one change. † marks a missed `emulation` target.

| Run | Added; excess p99, ms | Uplink, % | Longest gap, ms | Jain | Cores | ns per byte |
|---|---|---|---|---|---|---|
| The default, of which the third† | 0.1, -2.8, 5.3; 15.8, 16.3, 20.7 | 98, 98, 98 | 820, 904, 1,053 | 0.99, 1.00, 0.97 | 1.42, 1.38, 1.28 | 12.6, 12.1, 11.3 |
| 0.3.0. The first reset nine downloads | 2.3, -3.0 | 66, 60 | 1,469, 1,257 | 0.74, 0.79 | 1.05, 1.05 | 14.1, 15.4 |

**The CPU target is missed:** the median is 82% of the mean of 0.3.0, against 75%. The idle p99 is 60 to 61 ms over a median of 42, which flatters the added p99.
The last eighth of the downloads started after 0.8 s on average, so these runs did not need the change of weights.

**The longest gap has grown**, from about 550 ms in the earlier batch, and P4 has no margin left. We have not traced it. At 40% of the size, builds from before and after the latest changes to turns had 416 and 476 ms (one run each, on a busy host).

An earlier batch ran while the host withheld a fifth of the CPU time, and packets were 13 to 45 ms late. Two workers then used 59 and 72% of the line, with gaps of 5 s and Jain indices of 0.6. Those are no results, and we did not trace them.

### Where exchanges and CPU time go

These are from 40% of the scenario with one worker, on a busy Intel host.

| Answer | Share of the exchanges | Idle: median, p99, ms | Loaded |
|---|--:|---|---|
| Under 12 kB | 84% | 42.1, 47 to 50 | 46.3, 59 to 62 |
| 12 to 13.8 kB | 14% | 42.3, 61 to 63 | 46.7, 69 to 73 |
| Over 13.8 kB | 1.6% | 42.6, 66 | 47.1, 73 |

The path takes 40 ms. The largest answers need an eighth cell, or 14.9 kB, and an idle link's congestion window admits 14.5. A smaller one waits for a part of a round trip if other bytes are in flight.

| Per second, for 800 downloads and 800 exchanges | Count |
|---|--:|
| Turns, of 20 kB each | 1,800 |
| Arrivals from those turns. A server restarts its window for each, so it sends in two or three flights | 4,600 |
| Peeks, whose bytes a later read copies again | 1,100 to 2,400 |
| Visits by the sweep; all updates of streams | 8,600; 41,000 |
| Writes to links | 4,400 |

Without any download, the worker already takes 0.35 core, and the downloads add 0.25. The cipher has 5% of the time, copies 6%, and no other function 2% apart from the context switch. No lock shows with two workers.

| Change | Gain | Kept |
|---|---|---|
| Prefetch a stream's state before its event and three visits ahead of the sweep, and its circuit's end before a read or write | 2.0% of the worker's time, in one run that switched it every 20 ms | Yes |
| One allocation instead of two for a server's socket | Not measured by itself. Its first load had 1.2% of a profile | Yes |
| Turns of 40 kB | Not built. Each download would have one turn in 0.9 s, which leaves P4 no margin | |
| Discarding peeked bytes with `MSG_TRUNC` | Not built. By calculation, under 1% | |

**What stands in the way** is the number of cold visits. P4 needs over two turns a second for each download, and each brings two or three events. With the limit of 4 ns per byte above, the exit is at three times its floor.

## Descriptors and lookups

Links and streams together get three quarters of the descriptor limit, and `busy-exit` opens its downloads last. With 14,000 streams and 3,000 links under a limit of 20,000, the exit had simply refused them.
With 15,500 requested beside 500 links, it refused the surplus with `Busy` or `Overloaded`, and the admitted chat gained 19 to 23 ms at 92% of the line (one run†). 30,000 streams need a limit of 46,000, which our hosts did not allow.

A prototype opened streams to new names on loopback, with a name server that answered after 20 ms. At 1,500 a second, all 12,000 succeeded, with a p99 of 80 ms.
At 3,000, all 24,000 succeeded, but the five cores of the whole network were saturated, and the p99 was 3.3 s. The exit needed 190 to 230 µs of its control thread and 160 to 240 µs of its worker for each.

**The case `distant` had no distant server.** Its assignment to `server` also selected the two nodes with that label, so all three had 1 ms. That applies to every figure for it above. We noticed it because a fetch's idle p99 was only 117 ms.
With the distances, a scaled run in virtual time added 127 ms, although each third of the chats gained only 4 to 6 ms at the median: a flow without an idle exchange is compared with the median of all flows. The idle phase now outlasts the longest interval.

The case `lookups` opens 3,000 circuits a second, each with a stream to a new name. The name server is 20 ms away. In its first run, fetches took 5 s, because the emulated peers allowed only 250 opens at a time.

| One run each, in the batch [above](#with-two-workers) | Chat: added; excess p99, ms | Fetch: added median; p99 | Uplink, % | Longest gap, ms | Cores |
|---|---|---|--:|--:|--:|
| `lookups` | 2.1; 15.6 | 7; 13 | 97 | 757 | 3.10 |
| `distant:few-descriptors`: 13,500 streams, with servers 21, 50 and 170 ms away | 7.1; 15.3 | 15; 27 | 99 | 827 | 1.52 |
| Both, with 11,000 lasting streams and about 800 fetches open | 31; 34 | 32; 65 | 97 | 676 | 3.29 |

A new circuit with its lookup, connection and answer thus takes 0.6 ms of CPU time. Both runs with lookups had six threads in the delay line; with four it was 5 ms late.
Every byte was right, and no exchange of the loaded phase failed. Before that phase, `lookups` refused 682 of about 115,000 opens with `Busy`, which we did not trace.
These runs have no faults and no history, so they judge neither P2 nor the time of a refusal. 30,000 streams remain unmeasured.

## An upgrade

With 8,000 streams, the exit restored them 0.87 s after the command. Its 31 nodes saturated their five cores, so the rest is an upper bound: the longest gap of a download was 3.1 s, and the slowest chat exchange took 3.4 s.
Of 6,001 exchanges on shared circuits, the p99 was 9.6 s, and 11 had not finished at the end.
A second run was overloaded before the upgrade, with packets 0.4 s late. It restored its streams after 1.2 s, and chat took up to 6.2 s. Neither is a result: `busy-exit-upgrade` needs about 20 idle cores.

Three later runs of `7f3d9d51` had an idle 32-core guest. They used only 6 cores on average, but packets were still 66 to 108 ms late at p99, so the emulation has a bottleneck other than the number of cores.

| Seed | Longest gap of a download | Slowest chat exchange | Slowest exchange on a shared circuit |
|---|--:|--:|--:|
| 24642 | 3.6 s | 4.7 s | 10.3 s |
| 20426 | 2.2 s | 1.5 s | 6.3 s |
| 16825 | 4.0 s | 1.1 s | 5.3 s |

No stream or exchange failed, but the last column misses the 5 s.

**That was the emulation.** The delay line had four threads for any small network. Here each byte crosses it four times, and each of its threads also runs the receivers' TCP input.
We had suspected the client's limits on builds, and the exit's held requests. But a fifth of the scenario in virtual time had an excess p99 of 0.45 s. The delay line now has a thread for each 80 Mbit/s of the fastest relay, and the daemon is unchanged apart from its second worker.

| Twelve threads | Lateness at p99, ms | Longest gap of a download | Slowest chat exchange | Slowest exchange on a shared circuit |
|---|--:|--:|--:|--:|
| Without history | 0.6 | 1.10 s | 0.93 s | 1.14 s |
| The same, a later build | 0.6 | 1.09 s | 0.92 s | 0.95 s |
| With history, which excludes the upgrade from the gaps | 0.5 | 0.42 s | 0.84 s | 0.99 s |
| The same while the host withheld CPU time† | 8.5 | 0.73 s | 1.10 s | 1.35 s |

The new program had restored its streams 0.34 to 0.52 s after the command. In the third run, all 8,000 were attached 0.75 s after its start, on over 2,000 new circuits.

With history, a first run reported 2,658 streams whose first byte was delivered twice. Their offsets were continuous: each worker records its start, and the checker took the second record for another process.

The first run also showed that Linux rejects a withdrawn window which ends before an out-of-order segment. The exit took that error for the loss of its privilege, for up to a second each time. It now concerns only its socket.

## Which rules matter

We switched off each rule, and ran the unit model. Those that no test noticed were then switched off in three groups, for one seed of `exit-pages`, `repeated-wake`, `surge` and `wake-all:symmetric-10` on Linux 6.12.

| Rules | Without them | Decision |
|---|---|---|
| Early turns; the limit to 1.5 flights; late turns; random costs; bulk answers and least turns in a surge; waiting for a step; gaps for expected answers | Unit tests fail | Kept |
| Short answers without a turn; turns that follow arrivals; headroom; waiting for a full cell | Chat gains 2 to 7 ms more in all three scenarios that have it | Kept |
| Large turns for short transfers; making up for unused leases | `wake-all` has a gap of 1.06 s instead of 0.98 | Kept |
| The early switch to a loaded line | No change | **Deleted** |
| The wait for the rest of a burst | No change. In twelve further runs of `wake-all` without it, five broke P4, against two of six before | Kept |
| Withdrawing what a transfer has left open; the share of ordinary requests | No change, but no scenario of these has such streams | Kept |
