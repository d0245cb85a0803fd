# Uploads that share a circuit stalled for seconds

**Found by** an independent model's test of failover. With no fault, 20 uploads without proxy credentials that started together had gaps of
1.6 s, and of up to 3.9 s behind an uplink of 1 Mbit/s (P4). With separate credentials they stayed under 0.5 s. **Fixed for uploads** in two steps, and mostly for downloads.

## First step

**Causes.** The progress floor and the size of cells and turns applied to a circuit, however many streams it had. We traced every data message in virtual time.

| Cause | Seen as | Fix |
|---|---|---|
| Each stream's turn lasted as long as if it were alone | A round took 400 ms. Fifteen uploads had their turn after the 3 s mark and moved. The other five needed one more turn to qualify, and the circuit sent nothing for 1 s | The waiting streams divide the quantum, for the turn and for the cell size |
| A circuit with eight uploads got the share of one | One large cell per 370 ms, so 2.9 s per round | The same, and uploads divide a small cell, down to 32 bytes each |
| A new stream's first 16 KiB precede all older transfers | With starts spread over 3 s, the first upload sent nothing for 3.9 s | An upload with over 16 KiB unsent loses that priority at its first send |

| Longest gap in `shared-transfers.toml`, s | Before | After |
|---|---|---|
| 20 uploads | 1.5, 1.8 | 0.26 to 0.38 in 20 runs, on Linux 6.1 and 6.12 |
| `:slow-uplink` | 3.1, 3.2 | 0.73 to 0.92, and once 1.06, in 7 runs |
| `:staggered:slow-uplink` | 4.5, 4.9, 5.1 | 0.35 to 0.79 in 8 runs |
| `:crowded` (50 uploads) | 0.55, 5.2, 6.8 | 0.49 to 0.64, and 1.7 and 1.8, in 7 runs |
| `:downloads` | 0.21, 0.24 | 0.19 to 0.23 in 4 runs |
| `:downloads:slow-downlink` | 1.0 to 3.2 in 9 runs, median 2.1 | 1.3 to 4.2 in 10 runs, median 2.1 |

Four runs of each of rows 2 to 4 precede the restriction of the third fix to uploads. We made no run in real time.

**Wrong turns.**

- Moving every backlogged upload at 3 s, without waiting for its next turn or for 32 KiB, raised `:slow-uplink` from 0.8-1.1 s to 1.2-1.4 s. Each move's
  first 4 KiB are low-rate, and 16 of them fill that uplink for most of a second.
- Moving an upload that has had no turn for 300 ms raised it from 0.74-0.88 s to 0.94-1.02 s. Moving the last transfer too showed no clear gain.
- The third fix at the far end raised `:downloads:slow-downlink` to as much as 7.8 s. An exit paces its reads, so it saw the backlog of some downloads, and the others displaced them.
- Downloads do not divide cells. A client recognizes a download by its full cells, and charges at least 128 bytes for each message of a departed stream.

**What remained.**

- `:slow-uplink` has no margin, because of the moves' first flights.
- `:crowded`: in the traced run, 16 uploads moved together to one circuit, which took 100 kB in 0.1 s and then nothing for 1.9 s.
- 20 downloads behind a downlink of 1 Mbit/s. They also fail with separate credentials (0.7, 2.4 and 3.8 s before this change), so sharing is not the only cause.

**Tests.** `shared-transfers.toml`, `uploads_that_share_a_slow_circuit_progress_each_second` and `a_new_upload_ranks_with_older_ones_after_its_first_send`.
Each was seen to fail without the fix, the last before its restriction to uploads.

**Cost.** More small cells and messages on slow shared circuits. Goodput fell from 4.08 to about 4.03 Mbit/s. `shared-cold-start` (also `:fault`),
`shared-credentials` and `young-duplex:crowded` passed every check in three or four runs each. `no-credentials` kept the promises; one run shortened to 10 s
added 3.08 ms at the median, against its target of 3.

## Second step

The first step divided the *sender's* quantum. But the slow hop is often a later one, whose floor forwards one cell of a circuit every 0.25 to 0.55 s, whatever its size. So small cells made a crowded circuit slower.

| Cause | Fix |
|---|---|
| The exit had packed 50 cells with one download each. When other circuits started, those drained at two or three a second | Streams divide every cell, down to 43 bytes each, until the circuit's own rate gives each a cell in 20 ms. Five or more streams use large cells |
| A download that was 12 kB ahead waited until 19 others had caught up | [Rounds](n-short-requests-starve-transfer.md) |
| Each moved upload sent 4 KiB as low-rate | It sends 256 bytes before `Opened` |
| A stream that moved just as its download began took 4 KiB from the old circuit, and the new, shared one took up to 4 s to repeat them | Only a transfer takes bulk from a circuit that other streams use, or whose bulk began after it left |

Both obstacles for downloads went without a change of the protocol. The client charges 128 bytes for each cell with a departed stream's data, not for each message.
And it takes a share that is a multiple of 43 bytes as a sign of backlog. One chat message in 43 looks like that too, which only defers its move.

| Longest gap, s. Seeds 71001 to 71010 on Linux 6.1 and 6.12 | Before | After | Runs over 1 s |
|---|---|---|---|
| `:slow-uplink` | 0.67 to 1.06 | 0.45 to 0.49 | 0 of 20 |
| `:crowded` | 0.49 to 1.8 | 0.48 to 0.64 | 0 of 20 |
| `:downloads:slow-downlink` | 1.3 to 4.2 | 0.55 to 1.55 | 3 of 20 |
| `:downloads:slow-downlink:staggered` | 3.5 to 5.3, with shares alone | 0.53 to 1.15 | 4 of 20 |

**Wrong turns.** Shares of 131 bytes kept the old charge, but then 20 streams need two cells, and the median gap was 0.93 s. Shares alone made `:slow-uplink` worse (up to 1.2 s), because all uploads then move at the same moment.

**Open.** In most of the remaining failures the gap is that before a download's first byte. We suspect loss in the first flight, before the client has measured its downlink. That case stays an expected failure.

**Test.** `downloads_that_share_a_circuit_progress_each_second_behind_a_slow_hop`, which fails with shares and rounds turned off. The last two fixes have only the scenarios.

**Cost.** Headers take up to 9% of a slow shared circuit. `:slow-uplink` fell from 0.77 to 0.70 Mbit/s, and `:crowded` from 3.99 to 3.88.

## The first byte of shared downloads

The histories show loss to be the smaller cause. An unmeasured exit holds most requests for up to 0.7 s. Meanwhile the first few downloads put about 100 kB into the circuit, which lasts 0.8 s. A new circuit takes as long to build behind that queue.

| `:downloads:slow-downlink`, 8 runs each | Longest gap, s | Runs over 1 s |
|---|---|---|
| Requests held for 0.25 s | 1.0 to 1.4 | 7 |
| An initial circuit window of 16 KiB | 0.87 to 1.8 | 6 |
| Both | 0.97 to 1.2 | 7 |

All 8 runs without them exceeded 1 s, with 1.05 to 2.5 s. We kept neither.
