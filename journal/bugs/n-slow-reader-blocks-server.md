# A reader that slowed down still blocked its server for over a minute

**Found by** an independent model's test of [the first repair](n-slow-reader-stalls-sender.md). After 30 MB read quickly and then 40 to 128 kB/s, a server's write blocked for up to 134 s, against 47 s over
plain TCP. A server with a send timeout of 60 s then aborts, and the application gets a reset.

**Causes.** Linux wakes a writer when a third of its send buffer is free, up to 1.4 MB. So every megabyte that reaches the server late adds 25 s at 40 kB/s.

1. The exit's window for the server fell to its minimum, and no turn came until megabytes of backlog had drained.
2. Progress comes in steps. The reader's kernel reopens its window per sixteenth of a buffer of up to 32 MiB, and the stream's credit rises and falls with each such step.
   Plain TCP has only the first of these. An endpoint's autotuned socket added a third, and blocked a service for 109 s although it has no paced window.

**Fix**, in `ingress/backlog_target.rs`, for every socket from which a stream reads: at exits, endpoints and clients.

- A backlog that has kept a stream from taking input for 3 s becomes its target. The peer may replace 63/64 of what the circuit takes, or half if memory is short.
- A stalled stream reads ahead at 40 kB/s, by up to a twelfth of its transfer and 4 MiB, while 40% of the memory for windows is free.
- An autotuned buffer stops growing at 4 MiB.

Longest blocked write in seconds, over 170 s. Each cell has one transfer at 28 kB/s, and then the worse of two at 40 kB/s. All 42 transfers of a column shared one network.

| | Before | Only the target | With a read-ahead within half of the stream's memory share | As kept |
|---|--:|--:|--:|--:|
| Plain TCP, local | 73; 48 | | 60; 49 | 66; 51 |
| Plain TCP, 10 ms | 53; 44 | | 67; 52 | 59; 53 |
| Download, local server | 117; over 170 | 108; 78 | 94; 102 | 36; 41 |
| Download, server 10 ms away | Over 170 | 95; 92 | 114; 100 | 36; 36 |
| Download from an endpoint | 109; 86 | | 86; 38 | 40; 42 |
| Upload | 44; 39 | | 79; 41 | 33; 25 |
| Upload to an endpoint | 68; 55 | | 51; 65 | 21; 28 |

At 64 and 128 kB/s the longest wait fell from 137 s to 38.

**Wrong guesses.** We expected the first rule to be enough, but it only passes the steps on. The share of memory then ended the read-ahead just when it was needed, because a distant server's backlog
alone is about half of that share.

**Limits.** A reader that stops for good still blocks its sender, as over plain TCP. Without free memory there is no read-ahead, and the second column applies, or worse. At the default limit, that takes about
20 readers that slow down from tens of megabytes a second at the same time. We preferred this to closing stalled streams.

**Tests.** `a_server_replaces_what_a_slowed_circuit_takes_from_a_large_backlog` and `a_writer_is_woken_between_two_steps_of_its_readers_window` cover the two rules, and fail without them.
`reader_that_slows_down_blocks_its_server_for_less_than_a_minute` reports its outcome.

**Cost.** A paused or slow transfer holds up to 4 MiB more, and keeps its backlog longer. An endpoint's service moves at most about 4 MiB per round trip.

## Still open: little memory

Eight readers fell to 40 kB/s after 30 MB. With `max_queue_memory` of 32 MiB, three servers blocked for 72 to 83 s, against 48 s over plain TCP and 37 s at the default (one run each).
`a_writer_is_woken_under_memory_pressure_too` is expected to fail. It checks the read-ahead's model, because the real case takes minutes.

With 16 or 32 MiB, the exit also closed stalled streams within about 35 s, as its limits say: in 4 of 6 runs, against 1 of 6 before this fix. Larger backlogs may thus make that more frequent.
We tried no refill for a stream over its share once under a third of the memory is free. One of four runs still closed six streams, so we did not keep it.

**The real-time test** passed 20 simultaneous runs on nine busy cores, with longest waits of 29 to 37.5 s against its 60. The read-ahead's rate accounts for 35 s.
But in one run of CI on a loaded host, a write blocked for 101 s at the default memory limit. We have not found that cause, so the test reports its outcome again instead of asserting it.

## The second repair

| Cause | Fix | Test |
|---|---|---|
| A holder counted as stalled by the age of its oldest byte, which for any slow reader exceeds 8 s | A stream must also have moved under 32 KiB for as long as a reader of 4 kB/s can keep its window closed: 16 s per MiB transferred, up to 512 s | `a_slow_reader_that_fills_the_memory_for_windows_is_not_evicted` |
| Nothing tied a distant server's window to the memory. Three streams filled 16 MiB | It exceeds the kernel's allowance by at most a stream's share | `a_distant_window_stays_within_its_share_of_the_memory` |
| A stream over its share returned only half of what was read as credit. Later streams lower that share, so this happened at the client with the default limit too | It returns 15/16, and so does a backlog | `a_slow_reader_beyond_its_memory_share_returns_most_credit_to_its_sender` |

The first and third tests fail without their fixes; the second compares both settings. Eight readers fell to 40 kB/s after 30 MB, for 130 s. Each cell is one run.

| Exit's memory, server | Before | Without the third fix: longest write | After |
|---|---|--:|--:|
| 16 MiB, near | 3 evicted; 1 in another run | 32 s | Not run |
| 16 MiB, 10 ms away | 2 evicted, 5 refused | 77 s | 43 s |
| 32 MiB, 10 ms away | 4 evicted | 74 s | 44 s |
| Default, near; 40 readers at 64 kB/s | Not run | 4 over 60 s, up to 85 | 1 over 60 s: 82 |

No stream was evicted or refused in the last two columns.

**Wrong guess.** We blamed the exit's own halving under pressure. Returning 7/8 there changed nothing, because the client's credit was the limit.

**Open.** Without free memory there is still no read-ahead, which is the likely cause of the last row. The 101 s in CI fit the third cause: a writer then needs two or three steps of 32 s. But we could not reproduce them in 16 transfers, so that test still only reports.

**Cost.** Slow readers release memory eight times more slowly, and other streams have smaller windows meanwhile. A stopped reader of a long transfer is evicted after up to 512 s, and one that takes 32 KiB in that time only at 100% of the limit.

**A regression.** An independent model's test stopped 300 uploads after 12 MB each, at an exit with 16 MiB. All were within their progress timeout, so the memory stayed above the 80% at which admission refuses, and another user got 92 refusals in a row.
Above 75% in all, streams with old data are now closed regardless, longest without progress first. One run then had 0 refusals of 130, and eight slow readers at 16 MiB were still not evicted.
`a_slow_reader_is_evicted_if_it_keeps_admission_refusing` fails without that rule. So a healthy slow stream can still be evicted, but only where the exit would otherwise refuse everybody.

## The third repair: read ahead for a reader that moves

A trace of 40 readers showed the exit with 33% of its memory for windows free, and so without read-ahead. Five streams held 70 MB from their fast phase.

**Fix.** A stream that has moved 256 KiB since it stalled also reads ahead while 25% is free, or it is within its share. We did not extend that to stopped readers:
they would keep the memory, and far fewer paused downloads would reach the 80% at which they are evicted.

| Readers, exit's memory | Longest blocked write in each run, s: before | After |
|---|---|---|
| 40 at 64 kB/s, default | 118, 69, 118 | 38, 37, 39 |
| 8 at 40 kB/s, 32 MiB | 59 | 37 |
| 8 at 40 kB/s, 16 MiB | Not run | 44 |

No stream was reset.

**Test.** `a_writer_is_woken_under_memory_pressure_once_its_reader_has_progressed`.

**Open.** Nothing is read ahead before the reader's first step once 60% is used, nor at all above 75%. Bounded memory leaves some such threshold. `a_writer_is_woken_under_memory_pressure_too` is still expected to fail; no run after the repair showed a block of over 44 s.

**Cost.** Slow readers can take 75% of the memory for windows instead of 60%, and other streams then have smaller windows.

## A failed attempt: read ahead before the first step

We let every stalled stream read ahead until 75% is used, which passes the expected failure's condition by construction. On real daemons with 96 MiB, some readers stopped after 30 MB each. Six others fell to 40 kB/s 70 s later.
Stalled streams are closed above 38.4 MiB. Each figure is one run of 150 or 510 s.

| Stopped readers | Longest blocked write, s: as kept | Attempt | Most memory, MiB: as kept | Attempt |
|--:|--:|--:|--:|--:|
| 0 | 37 | 37 | 8.0 | 12.6 |
| 6 | 40, 39 | 61, 59 | 32.7 | 37.0 |
| 8 | 37, 60 | 52, 53 | 36.2 | 39.3 |
| 10 | 54, 50 | 49, 44 | 36.4 | 39.4 |
| 24 | 41 | 38 | 33.4 | 39.0 |
| 40 | 47 | 42 | 39.7 | 40.1 |

The stopped readers take the memory that the slow ones would have had. So the waits are no shorter, and eight paused downloads reach the threshold for eviction, instead of 25 to 40. No stream was reset in these runs. We did not keep it.

An exit cannot tell a slow reader from a stopped one before its first step, and each needs up to 1.4 MB to wake its writer. With bounded memory, some number of them must therefore go without.

## With reserved stream memory

[Reservation](../stream-memory.md) deleted the rule that evicted slow streams above 75%, so a slow reader is no longer reset to admit others. It does not remove the
threshold for reading ahead, which bounded memory needs. That is now a documented limit, and its expected failure is gone.

Readers fell to 40 kB/s after 30 MB, for 130 s. The table has the longest blocked write of one run each. These applications' buffers stayed smaller than those above.

| Readers, exit's memory | 0.3.0 | With a share for the resend buffer | As kept |
|---|--:|--:|--:|
| 8, 32 MiB | 8 s | 52 s | 8 s |
| 40, default | 9 s | 12 s | Not run |
