# `connect` skipped the reset of its TCP socket in three more cases

**Found by** an independent model's test of [the previous fix](n-connect-reset-under-supervisor.md), which had caused the first.

| Symptom | Cause | Fix | Before, after |
|---|---|---|---|
| After `timeout 1 finchway connect`, a script's writes succeeded and were discarded. Under a parent that shuts the socket down, the download ended cleanly | A signal left only the zero linger time | SIGHUP, SIGINT and SIGTERM reset the socket, unless they were inherited as ignored | 30 of 30, 0 of 20 |
| The same clean end after an error of standard input | The upload thread exited the process directly | It stops the download, waits for its delivery and resets | 20 of 20, 0 of 10 |
| Under inetd, an upload that was lost after the server's half-close ended cleanly | The download's end released the socket | A reset from the client is passed on if the socket is standard input too | 20 of 20, 0 of 20 |

We rejected restoring the linger time at a signal: a truncated download would end cleanly.

**Tests.** `signal_or_input_error_resets_a_shared_tcp_output` and `upload_that_is_lost_after_the_download_has_ended_resets_its_tcp_socket` failed before.

**Cost.** A script's fallback after such a `timeout` gets a write error; before the previous fix it worked. Under inetd, an upload whose outcome is unknown ends in a reset too.

## Open

- SIGKILL leaves only the zero linger time, with the first row's symptoms: `sigkill_resets_a_shared_tcp_output`.
- After a failed open, a socket that the parent keeps ends cleanly, because a reset would break `connect || fallback`: `failed_open_resets_a_shared_tcp_output`.
