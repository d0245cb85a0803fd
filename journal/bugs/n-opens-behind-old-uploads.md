# Opens and moves waited behind an upload's old queue (partly fixed)

**Found by** an independent model's test of the core. With no fault, twelve workers with equal credentials repeated transfers of 30 kB to 1 MB through two guards of 3 Mbit/s.
Streams stalled for up to 22 s (P4), and one open took 30 s.

**Cause.** A guard takes at least 32 KiB of each circuit. With a hundred uploads it forwards 3 to 7 kB/s of each, so that queue lasts 5 to 10 s, and longer after a fast start. Other streams are meant to leave it.
The histories of the client and the exit showed four ways in which they did not.

| Why the stream stayed | Fix | Test |
|---|---|---|
| A circuit counted as congested only if it had *sent* bulk within 2 s. Its cells outlast that | Any bulk without a receipt counts | `open_is_reported_behind_the_old_queue_of_an_upload` |
| The queue was timed only as a cell left, and none does while the circuit has no credit | An open or a move starts the timer | The same |
| A transfer never counts as blocked, even while its own move waits | It does until the move is confirmed | `a_transfer_leaves_a_queue_only_while_its_move_is_unconfirmed` |
| A circuit that its transfers had left counted as free after 4 s. One still had 26 s of their cells | Moves avoid it for 60 s | `transfer_does_not_move_behind_the_cells_that_others_have_left` |

The first and last tests fail without their fixes. The third needs the new parameter.

**Results** on real processes on a busy host, one run of 50 s per figure (70 s before).

| Seconds | Before | Kept | With the attempt below |
|---|---|---|---|
| Slowest open, mixed transfers | 4.4, 1.0, 4.3, 8.1 | 0.5, 0.7, 0.6, 0.7 | 0.8, 0.7, 0.5, 0.5 |
| Longest gap, mixed transfers | 6.1, 0.8, 1.3, 0.8 | 0.5, 0.8, 1.7, 3.1 | 1.3, 0.6, 1.5, 0.6 |
| Slowest open, up to 300 uploads | 8.1, 30, 30 | 4.9, 8.7, 5.7, 19.8 | 9.3, 10.4, 23.2, 4.6 |
| Longest gap, up to 300 uploads | 3.9, 7.3, 2.0 | 3.5, 1.8, 4.5, 0.9 | 10.9, 2.4, 0.9, 7.5 |

So the opens have improved, and these runs do not show that the gaps have. With that many uploads the guards refuse further circuits, so a blocked stream has nowhere to go.

**Failed attempt.** An upload that *starts* behind another's queue still stays. We sent a probe with its first bulk cell, and moved it if that was overdue. Each such move leaves up to 50 kB of stale cells and needs a circuit.
`shared-transfers:many-uploads` then broke P4 in 3 of 6 runs, against none. A first version also took a slow upload for a new one whenever it had had no credit for 10 s.

**Open.** `upload_that_starts_behind_the_queue_of_another_progresses_or_is_reported` is expected to fail. A smaller initial window at a crowded relay would shorten the queue itself, and is untried.

**Cost.** More circuits are built, so a full guard refuses more of them. Those refusals took 10 and 14 ms at p99 in 2 of 6 runs of `:many-uploads`, against a bound of 10; all 6 passed before.
Seven other scenarios with shared circuits kept the promises in 6 runs each. One fetch of `shared-cold-start` took 1.04 s, against its target of 1.
With accumulating uploads, a second independent test counted 305 to 362 circuits instead of 73 to 105.

## Behind the client's own uplink

That test also ran 60 workers behind a client's 3 Mbit/s, until 400 streams were open. Gaps reached 39 and 48 s before the fixes above, and 38 and 56 s after them.
With at most 69 streams they reached 3.8 s twice before, and 5.2 and 5.5 s after.

We guessed that opens and acknowledgements, which have rank 0 in a circuit's send queue, took every turn. Giving that rank to any stream that had waited a whole round left 35 to 45 s in three runs, so we did not keep it.

### The trace

We printed each circuit's and each stream's state once a second. No stalled stream waited for credit, a build or its socket.

**The line was mostly taken.** The script's application is on another host, and reaches the proxy over the shaped interface. Its downloads are not paced, and left the links 50 of the 375 kB/s, with round trips of about 1 s.
With a separate interface for the application, the longest gap was under 3 s. Three faults of ours turned that shortage into a minute:

| Cause | Seen as | Fix | Test |
|---|---|---|---|
| The floor gives a circuit one cell, however many streams wait | 113 waiting streams shared 545 B/s, while single streams got 900 | A client promotes a circuit until each stream that has waited for the floor's interval has had a turn. Those get every second turn, oldest first | `uploads_that_share_a_circuit_progress_each_second_beside_many_other_circuits` |
| A receipt that the client's own line delayed counted as a relay's queue | 1,900 moves in a minute. Each resends data and rejoins a send queue | Twice the link's queueing delay is tolerated | `open_is_not_reported_while_the_queue_of_its_link_explains_the_delay` |
| Our third fix above moved a stream again whose move had not even been sent | Eight moves in 13 s, which sent the same 43 bytes | Such a stream stays while its circuit has credit | `move_is_not_reported_while_its_request_waits_for_the_clients_uplink` |

Each test fails without its fix. Only a client's floor counts streams: later hops cannot see them, and at an exit they would multiply a circuit's share.

| Longest gap, s (real processes, one figure per run) | Before | Floor alone | All three |
|---|---|---|---|
| Application behind the slow line, about 450 streams | 36, 49, 54, 44 | 24 | 8.7, 16.5, 8.0 |
| The same, at most 69 streams | 5.7, 7.4 | 4.4 | 2.0 to 3.1 in 5 runs |
| Separate interface, about 400 streams | 2.1, 2.7, 2.9 | 2.5 | 1.3, 1.5 |
| The same, at most 69 streams | 1.2, 1.3, 1.5 | 0.7 | 0.7, 1.1 |

**Cost.** A crowded circuit takes up to 12 kB in each interval from the client's other transfers. Behind a queue on its own line, a stream leaves a relay's queue later.
With the application behind that line and 69 streams, chat lagged by 1.5, 1.9, 3.0, 6.0 and 32 s, against 2.1 and 3.9 before. The 32 s is not traced, and may be such a late move. With 450 streams it lagged by 18 to 32 s, against 10 and 28.

**Failed attempt.** To leave the links a share of that line, we limited downloads to 40% of it while the application's data displaced them. Uploads tripled, but downloads then stalled for up to 41 s, as behind any slow downlink.

## Behind the client's own downlink

That attempt made us shape the downlink too, with the application on its own interface. The daemon before all these fixes stalled for up to 32 s there.

| Cause | Fix | Test |
|---|---|---|
| A stream with unsent data never counted as blocked, although its reply and credit waited behind other streams' downloads | It does if the circuit has credit, and 300 ms of bulk input had nothing for it | `upload_is_reported_behind_the_queue_of_another_streams_download` |
| [Paced credit](f44-upload-behind-download.md) lasted 10 s, but the stream's own download had 30 s of queue at the floor's rate | It lasts 45 s | `paced_credit_lasts_for_forty_seconds` |

Both tests fail without their fixes.

| Longest gap, s | Before | After |
|---|---|---|
| 3 Mbit/s in both directions | 32, 15, 31 | 4.2 |
| The same, at most 69 streams | 8.3, 6.1, 14 | 3.8 |
| A downlink of 1.5 Mbit/s | 12, 17, 29 | 15 |
| The same, at most 69 streams | 18, 28, 12 | 9.2 |

**Open.** Twenty blocked streams move to one new circuit. The first few fill it, the guard gives it 800 B/s, and the others' confirmations wait there until they move again.

- Limiting such a circuit to four streams gave 3.4, 4.0, 16 and 9.7 s in those four cases, and slower chat.
- An initial circuit window of 16 KiB instead of 32 left 2 of 8 runs of `shared-transfers:many-uploads` over 1 s, against 1 of 8. A low-rate burst needs that much anyway, and it lasts 3 s at 5 kB/s.
