# K29: honest nodes closed each other's circuits as protocol violations

**Found by** the record of 53 real-time runs of `busy-exit-upgrade`. In one, whose emulation was late and lost packets, a middle "rejected the input" of a channel. No log was kept.
In an independent model's test under load, a service's node also counted one violation in each of three runs with faults.

Each violation is now logged with its cause, as a warning without an address. We found three ways in which honest nodes raised one.

## A cell inside a control frame

A link's write starts with its control bytes, up to the write's limit, and may so end inside a frame. That is safe only because nothing follows in the same write.
But an [early turn](../early-turns.md) sets a new limit. It is normally lower, but its check of the socket may take a new sample, and then find a larger window. The scheduler then put a cell after the partial frame, and the peer closed the whole link.

That needs all of these at once: an uplink of over 220 Mbit/s, a backlog of control frames beyond the limit, an old sample of a full window, and a circuit that ranks ahead of the control flow.
A mass resume at an exit of 1 Gbit/s with late acknowledgements provides them. It fits the record, but without that run's log we cannot prove that it was the cause there.

**Fix.** A write with control bytes left takes no early turn. That costs at most one further write while such a backlog lasts.

| Attempt | Result |
|---|---|
| 10 real-time runs with 2 to 6 exit upgrades each, at 100 or 200 Mbit/s on four overloaded cores, some with 1 to 2% loss, pauses and cuts | No violation. The exit's rate was below that of early turns |
| Reading: a probe that precedes the join, credit returns, announcements, the limit on unread control bytes | No path, or only one that needs seconds without a write |
| The engine's simulation at up to 4 Gbit/s, with random bursts of requests and late acknowledgements | None in 150 seeds. With a download beside them, 1 in 1,600 (`CellLength(1)`), in which the limit rose from 13,834 to 36,375 bytes. Another mixture had none in 2,400 |
| A directed case | Failed only once the uplink's meter timed another socket, which keeps the sample old, and the cell's circuit was not waking, which ranks it ahead |

**Test.** `control_backlog_tests::early_turn_puts_no_cell_inside_a_control_frame` fails with `MalformedFrame` without the fix.

## A full queue of requests

A circuit's 512 unanswered events included stream requests that the client had already cancelled. So a client that opened and cancelled streams while the far end's control plane was late lost its circuit.
Such a request is now rejected as `busy`. Only an excess of control messages is a violation.

**Test.** `dialling_far_end::a_full_queue_of_requests_rejects_streams_and_keeps_the_circuit`.

## A report that overtakes a handshake

A teardown overtakes queued cells, also the one with a hop's handshake. The client could then not remove that hop's layer, and counted the report as a forgery.
A report whose known layers are all valid now counts as the last hop's `neighbor`, which that hop could report anyway, and which blames the same link.

**Test.** `onion::a_report_of_a_hop_that_the_client_has_not_added_is_no_violation`.

This may be what the service's node counted, but we did not reproduce that: 11 runs of services under faults, on builds without this fix and with the log, had no violation.
Two of them had relays at their limits of circuits and memory.
