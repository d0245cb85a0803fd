# `connect` exited with 0 for a broken stream that had had no input

**Found** as a suspicion from an independent model's test.

**How it showed.** The server half-closed, and the exit or the client was stopped. `connect` kept waiting, and exited with 0 when its empty input ended: 6 of 6 runs.

**Cause.** Two fixes combined. A socket that has its end of file [gets no reset](n-reset-after-fin.md), and without input the command [did not ask for the outcome](f12-connect-exit-status.md).

**Fix.** The command asks as soon as its output has ended, so it also learns of a failure while its input is idle. If the client cannot tell, it asks again after the input's end, so that a refused query aborts no upload.
An empty input that ended before the output needs no confirmation: that download is whole, even if the client has stopped before it was read.

**Test.** `failure_after_the_end_of_the_output_is_exit_status_1_without_any_input` failed before. The script now gets status 1 in 6 of 6 runs, and 0 in its controls.

**Cost.** A second connection to the client while the server is half-closed. A command without input waits for the acknowledgement of its FIN.

**Two gaps**, found by an independent model's test of this fix:

- After the client had stopped, a command with idle input ran forever (10 of 10). It now asks again every 5 s, and fails if the client's port is closed or the stream is unknown. The test above no longer ends the input for it.
- A command with paused output asked only after the client had stopped, and exited with 1 for a complete exchange (5 of 5). It now also asks when its input ends, which keeps the second connection open for the download.
  Test: `complete_exchange_is_exit_status_0_although_the_client_stops_before_it_is_read`.
