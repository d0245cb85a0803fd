# Rules in place of guesses at a stream's end

F1 to F9 and F14 were one mistake. A stream had a single "failed" state, and five timers and byte thresholds guessed when its data
was no longer worth waiting for. Each guess had been added to make one reset prompt. None of the random fault tests had a slow reader,
a peer that had called `close`, or a wait of minutes. This entry has the design; `bugs/` has each symptom.

## Design

| Event | What ends | What goes on |
|---|---|---|
| The local socket fails | Its output. Received data is dropped, and no longer acknowledged | Its unread input and FIN are sent, and then the `Reset` |
| `StopSending` arrives | The input, which is read and discarded | Delivery |
| A `Reset` arrives, or the peer is given up | The same | Delivery, until the socket's peer has acknowledged every byte |
| The client evicts or abandons a stream | Its socket and buffers | The stream, only to carry its `Reset` until that is echoed |
| Both ends of file are acknowledged | The need for a circuit | Delivery, and then the wait for the kernel's send queue |

Only two timers drop data now: the far end's resume timeout, and 15 minutes in which the receiver's TCP acknowledges nothing after the sender has gone.
The second runs at a far end, where nobody else would release the stream. An application that pauses still owns its socket, so the client
applies it only to one that writes over 16 MiB meanwhile.

## Why a new message

Once a reset waits behind data, two deadlocks appear. An application that is blocked in a write never reads, so the download never gets credit, and the reset never
leaves. And if both sockets fail with data in flight, each end waits for the other's credit.

| Option | Result |
|---|---|
| The failed end grants credit for what it discards | Not built: the sender's resend buffer fills, since nothing is acknowledged |
| It acknowledges what it discards | Not built: an acknowledgement would no longer mean that the server has the byte (P2) |
| `StopSending`, sent only if the `Reset` cannot leave at once | Chosen. The upload also stops crossing the network, and the 15 minutes need one timer, next to the socket that shows progress |

## Was there a FIN before the reset?

The old code read that from the error: Linux reports `EPIPE` in `CLOSE_WAIT`. But after our own FIN the same reset is `ECONNRESET`, and `shutdown` gives `ENOTCONN`, so a
complete reply ended in a reset if the application had sent bytes and a FIN. A `read` knows exactly, because it checks `SOCK_DONE` before the error. The engine therefore
leaves the error in the socket. Only a write can consume it, and a write precedes our FIN, where `EPIPE` is exact.
Test: `complete_reply_ends_cleanly_although_the_server_refuses_further_bytes`. It passed on the old code twice, because the simulated windows had taken
the whole reply; it now measures the buffers first, and fails there.

## Wrong guesses

- We first kept probing a server after its FIN, and sent FIN and then RST to the receiver, since a blocking `read` on Linux still returns everything.
  That broke netcat and the plain HTTP proxy: [reset after FIN](bugs/n-reset-after-fin.md).
- Discarded input was at first unlimited and uncounted: [unmetered drain](bugs/n-unmetered-drain.md).
- Three simulated outages passed on the old code: the simulated client found another path, or a paused one already had the bytes in its socket. The simulated client can now be offline.
- Not built: a long-lived `completed` token, to release after 60 s a stream that lacks only the acknowledgement of its `End`. A lost last acknowledgement usually covers data too.

## Cost

- A reset arrives only after the data before it. On a slow download that is the backlog divided by the rate, where it was about a second.
- A writer that never reads learns of a reset only after 15 minutes, if more data waits for it than its socket holds.
- An exit keeps a killed client's transfer, and a finished stream whose last acknowledgement was lost, for 15 minutes instead of 60 s; an endpoint for `resume_timeout`.
  It cannot tell the latter from a reply that never arrived. The memory limit and a shortage of descriptors still evict both.
- One more protocol message.

## Tests replaced

| Old | Why it was wrong | New |
|---|---|---|
| `a_reset_does_not_wait_for_the_unsent_part_of_a_slow_download` | Asserted F9 | `reset_follows_the_backlog_of_a_slow_transfer` |
| `client_reset_waits_for_a_short_unsent_message_but_not_for_an_upload` | Asserted the 16 KiB guess | The same, and `last_message_and_its_end_or_reset_survive_an_outage` |
| `far_end_releases_a_finished_stream_whose_last_acknowledgement_is_lost` | The same 60 s turned an unsent end of file into a reset (F4) | `finished_stream_whose_last_acknowledgement_is_lost_lasts_for_the_resume_timeout` |
