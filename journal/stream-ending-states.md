# Explicit states for a stream's ending

## The problem

The [rules for a stream's end](stream-ends.md) were right, but they were spread over 15 flags and optional reasons in `StreamState`,
`Connection` and `Attachment`. Predicates rebuilt the state from them, and `update_stream` gave the right result only if it tested
them in one order. Nobody could say which combinations occur, and an upgrade that keeps its streams has to serialize exactly those.

## What the flags encoded

We listed every assignment of each flag, and looked for implications.

| Before | Finding | Now |
|---|---|---|
| `is_complete`, `lost_peer_reason`, `pending_reset`, `has_sent_final_acknowledgement` | At most one of them has an effect at a time. A reset needs a failure, and a final acknowledgement needs none | `PeerState`, 5 states |
| `drain`, `needs_socket_reset` | The second implies the first, except after a final acknowledgement, where a drain has no effect | `SendState`, 3 states |
| `has_stopped_receiving`, `is_close_orderly` | Four combinations, each with a meaning | `ReceiveState`, 4 states |
| `abort_reason`, `lost_peer_reason` | Whichever was set first was reported | One `failure_reason` |
| `has_sent_end`, `has_failed`, `is_input_truncated` | Five of eight combinations occur | `OutputState` |
| `first_message`, `has_sent_stop`, `is_reset` | A sequence | `AttachmentPhase` |

`Ending::handle_event` is the only writer of the first four, and `poll_ending_action` the only place that orders the tests.

## Options

| Option | Result |
|---|---|
| quinn's states, with `FinQueued`, `FinAcknowledged`, `FinReceived` and `Delivered` stored | Not built. Our end of file takes one offset and is rewound by a move, so those states would repeat the offsets and could disagree with them. A stream can also be stopped and have its end of file acknowledged, in either order |
| A pure function of a snapshot of all facts | Not built. One fact, the unconfirmed bytes, costs a system call, and the function runs after every cell |
| States for what the offsets do not show | Chosen |

One first idea was wrong: that a client's shutdown is an orderly `StopReceiving`. After the application's socket is released, the stream
must still be able to repeat its final acknowledgement on another circuit, which a stopped receiver never does. `ShutDown` is therefore a state of its own.

## Checks

- A unit test visits every reachable `Ending` under 13 events. No event reopens a direction, changes a failure's reason or acts twice.
- `event_order_tests` runs real engines through every interleaving of two applications' write, half-close and reset, with no fault, a move or
  a link failure at every index, 0, 1, 3 or 12 rounds between events, and both kinds of far end: 7,328 cases. It checks that accepted bytes arrive,
  that no end of file is false, and that all state is released.
- The old and the new code gave the same byte counts, ends and client events in all 7,328 (with the first version of the fault, below).
- Two mutations: a reset that does not wait for unsent data was found at once. **A move that keeps the pending reset was not.** The test's
  fault closed the circuit in order and reset a link that the stream did not use, so no cell was ever lost. It now resets all links, and finds that mutation. The unchanged code passes both versions.
