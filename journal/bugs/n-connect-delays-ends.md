# `connect` delayed a reset, and omitted an end of file

**Found by** an independent model's test of [the previous fix](n-connect-skipped-resets.md).

| Symptom | Cause | Fix | Before, after |
|---|---|---|---|
| After a reset of standard input, the server got no reset while the reader of a TCP output was paused | Only the exit of the process reset the stream, and that now waited for the output's delivery | The stream's socket is reset first | 0 of 10 in 150 s, 5 of 5 in 0.1 s |
| Under inetd, a complete download ended in a reset if the peer had written to the closed server | The socket was shut down only while the upload was still open | The end of file precedes the reset | 14 of 15, 0 of 5 |
| Under inetd, the end of file waited until the server had read a finished upload | The same | The socket is shut down unless the parent has it open | 10 of 10, 0 of 5 |

Our first attempt always shut the socket down. Two existing tests showed that `connect && echo done` then loses its output.

**Tests.** `reset_of_standard_input_reaches_the_destination_while_a_tcp_output_is_paused` and `end_of_the_download_does_not_wait_for_the_delivery_of_a_finished_upload` fail without the fixes.
The first passed without its fix while it waited for 90 s, because the test network's own timeout then caused the reset. `complete_download_ends_cleanly_before_the_reset_for_a_lost_upload` covers the second row, and fails with its fix disabled.

**Cost.** A process other than the parent that shares both standard streams' socket can no longer write after the download's end.
