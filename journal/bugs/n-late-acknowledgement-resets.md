# A node that stopped within 10 s of a transfer's end reset it

**Found** as the remainder of [an earlier fix](n-resets-at-shutdown.md).

**How it showed.** A receiver had its whole transfer and the FIN unread, and wrote two bytes, which arrived. One second later a node was stopped, and the receiver got a reset. Netcat then drops what it has not read.

**Cause.** A socket closes gracefully only if its input is acknowledged, and a small acknowledgement waited 10 s for data to share a cell with. After an `End`, no data follows.

**Fix.**

- An end that has sent its `End` acknowledges at once, or at the next 200 ms visit during a transfer.
- On SIGTERM the client waits, within its 5 s, for the acknowledgement of input behind a complete download. Its `completed` reset follows a last acknowledgement.
- A far end consumes the bytes that it has only peeked at before it closes. We had missed this: with the first two changes, SIGTERM within 20 ms still reset the last stream in 5 of 5 runs, because Linux turns a close with unread bytes into a reset.

| Receivers that were reset | Before | After |
|---|--:|--:|
| The client gets SIGTERM or SIGKILL, or the exit SIGINT, after 1 s; both directions | 20 of 24 | 0 of 24 |

**Tests.** `killed_node_sends_no_reset_for_input_that_has_just_arrived` and `client_that_shuts_down_exchanges_the_last_acknowledgements` failed before. Only the reproduction script has exercised the peeked bytes.

**Cost.** One more cell for each message toward a half-closed end, and up to five a second for a transfer. A node that is killed while an acknowledgement is on its way, for a round trip and up to 0.2 s, still resets. It cannot know that the bytes have arrived,
and a graceful close would hide their loss. `killed_node_sends_no_reset_for_input_whose_acknowledgement_is_in_flight` is expected to fail.

## Why the rest has no fix

Take two runs that are equal until the node has sent the application's last bytes, and kill it before any answer can arrive. In one the bytes reach the server; in the other their packet is lost, and the kill prevents its retransmission.
A killed process runs no code, so its socket closes as `SO_LINGER` was set before, which is the same in both runs. The first run asks for no reset. In the second the application already has its end of file, and a reset is the only sign of its loss.

Leaving the bytes unread until they are acknowledged changes nothing, because Linux resets a socket that closes with unread bytes. Withholding the end of file until the application has finished would break half-closed streams.
Immediate acknowledgements would remove the 0.2 s, but not the round trip. We keep the false reset, and not the silent loss.
