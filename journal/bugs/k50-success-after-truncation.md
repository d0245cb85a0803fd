# K50: the library reported success for a truncated download

**Found by** an independent model's test of the connectors.

**Symptom.** `shut_down` was called while a finished download was unread. The program read 65,536 of 200,000 bytes and an error, but `wait_for_result` returned `Ok`.

**Cause.** The result was stored when the far end had finished. The delivery into the stream's 64 KiB buffer was still to come, and its error was dropped. The event `StreamEnded` had the same mistake, also for the proxy's sockets.

**Fix.** Both report a success only once the data path has given the application its end of file. A failure is still reported at once.
Replacing a stored `Ok` by a later error, as proposed, would have given two answers for one stream.

**Test.** `library::download_that_a_shutdown_truncates_is_reported_as_failed`, which failed before.

**Cost.** A caller that awaits the result before it reads, against the method's documentation, now waits until the rest fits the buffer.

## J31: each poll zeroed the caller's buffer

`poll_read` initialized the whole unfilled part of the buffer, also when it had no data. It now initializes only what it fills.
`read_initializes_only_what_it_fills` in `finchway-transport` checks that.
