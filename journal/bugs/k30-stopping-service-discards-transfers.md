# A stopping service discarded finished transfers

**Found by** an independent model's test of hidden services. After SIGTERM to the host or to `finchway serve`, an upload of 300 kB that had been closed 3 s earlier arrived with 125 kB, and a closed reply of 200 kB with 144 kB. Both senders had seen success.

**Cause.** `withdraw` closed every stream at once, before the client's own shutdown could flush it.

**Fix.** A service's streams now take the data path's shutdown, which a client's streams already had (`stream/state/shutdown.rs`). It became a state of each stream, so that one service can stop in a running client.
The service keeps its listening circuits meanwhile, so a stream can still resume.

The client's rule did not suffice unchanged at a far end:

| Rule | Why |
|---|---|
| The reset waits until the input has paused for 0.5 s (at first 1 s) | The client's rule resets once all *received* data is delivered. A visitor's client may hold megabytes of a closed upload that wait for credit |
| The 5 s start anew with each 16 KiB of upload, while received data waits for the server, and while a reply with its FIN is unacknowledged | Those senders may have closed. An endless download gets no more time |
| A stream without a circuit waits, unless only its reset remains or it has been detached for 60 s | A public service nearly always has streams of killed visitors, which would make every stop take the full time |
| After an acknowledged end of file, the reason is not `connection_reset` | The visitor would take that for an abort, and reset an application that has its complete reply |

| Option | Verdict |
|---|---|
| An endpoint's drain: all streams continue for 30 s | Rejected on paper. One idle SSH session would keep the host's proxy down for 30 s at each restart |
| Flush first, then run the client's shutdown | Rejected: up to 60 s. They run together, and the streams that carry descriptors are exempt from the shutdown |

**Figures.** Both transfers complete with an end of file, with SIGTERM to the client and to `serve` (one run each).

**Cost.** A stop with idle streams takes 0.5 s and the withdrawal, instead of 1 s, or 5 s more if one has uploaded 16 KiB. With a stalled upload, or a visitor that went offline in the last minute, it takes 25 s.

## The first rules were too narrow

An independent model's test of the fix found three transfers that it still cut. Each takes about 12 s without the stop.

| Load | Cause | Now |
|---|---|---|
| 40 closed uploads of 30 kB on 1 Mbit/s | None reached 16 KiB in 5 s | 2 KiB count as progress |
| A closed reply of 1 MB on 1 Mbit/s | Its FIN was still in the server's send buffer, so it looked endless | A download with a backlog counts too, for its next 8 MiB |
| An upload whose visitor is cut off for 2 s | The silence passed for its end, which we had recorded as a cost | A stream that has uploaded 16 KiB, or anything since the stop, gets the full 5 s, in which a dead circuit is torn down |

A probe could tell a dead circuit from an idle stream sooner. We did not send one, because a client limits the probes that it has not asked for, and closes the circuit beyond that.

**Cost.** A slow endless download, or a session that sends over 0.4 kB/s, now holds a stop for 25 s, as it holds an endpoint's for 30 s. A first small message whose circuit dies in the second of the stop is still lost.

**Tests.** `finished_transfers_outlast_the_stop_of_serve`, `finished_transfers_outlast_the_stop_of_the_hosting_client`, `slow_reply_and_interrupted_upload_outlast_a_stop`.

## Silence is no proof

An independent model's test of the last repair dropped the visitor's packets for 1.5 s. A closed message of 3 kB was then lost at a SIGTERM in 3 of 3 runs, as in 0.4.0.

**Fix.** We send the probe after all, but one for each circuit, which a client's limit covers (`request_shutdown_receipt`). One for each stream would not do: their timers run at different times, so they would not share a cell.
A stream's 5 s start only with that receipt, or with the receipt for its latest move. A visitor that was paused reads its sockets only after it has answered, so the reset waits as long again as the receipt took, up to 0.5 s.
Our first version waited the full 0.5 s after it. That later stop made a visitor of 0.4 lose 20, 21 and 46 of 80 requests at a [restart](k40-restarted-service-resets-request.md), against 13. It now loses 17, 18 and 35, against 10, 10 and 16 (a debug against a release build, on an overloaded host).
If the circuit is torn down instead, the stream waits for its resume as before.

| Stop, and the visitor's stall | Before | After |
|---|---|---|
| A service, 1.5 s | 0 of 3 complete | 3 of 3 |
| An exit, 1.5 s and 8 s | Not measured | Complete, one run each. It does not use this rule: all streams continue for `shutdown_timeout`, as at an endpoint |

**Cost.** With 15 ms per link, the resets of a stop come about 0.07 s later. It takes up to 25 s if a visitor does not answer. A message that is written after the receipt can still cross the reset, as over TCP.

**Test.** `small_messages_of_a_stalled_visitor_outlast_a_stop`, which fails without the fix.

## A stream waits behind others

An independent model's test closed 60 messages of 3 kB on an uplink of 256 kbit/s. At a stop, 59 were reset after 5.5 s, while their circuit moved at the full rate.

**Cause.** Progress was judged for each stream, and none received 2 KiB in 5 s. A receipt overtakes the client's queued data.

**Fix.** A stream whose input has not ended also has progress if its circuit has received data, and all of the worker's stopping streams together 2 KiB. A threshold for each circuit would fail in the same way with many sessions on one line.
Any input on the circuit also restarts the 0.5 s of an idle stream. All messages now arrive: 60 and 100 on 256 kbit/s, 200 on 512 and 30 on 128 (one run each).

**Cost.** An idle stream is reset only with the last upload on its circuit. Several typing users can together hold a stop for its 25 s.

**Test.** `silent_stream_outlasts_a_stop_while_its_circuit_carries_uploads`, which fails without the fix.
