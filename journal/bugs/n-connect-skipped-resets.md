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

## SIGKILL

SIGKILL left only the zero linger time, with the first row's symptoms. While a download to a TCP socket is incomplete, a child process in its own process group now waits for the command's end, and resets the socket.
That alone races with the parent's `shutdown`. So the child also traces a thread that exits at once, and never reaps it: the kernel then reports the command's end only after the child's. A zombie takes no signals, so job control is unchanged.

| Clean ends, under a parent that waits and then shuts the socket down | Before | Child without `ptrace` | After |
|---|--:|--:|--:|
| SIGKILL | 100 of 100 | 2 of 100 | 0 of 100 |
| After three SIGSTOPs and SIGCONTs | 10 of 10 | 0 of 10 | 0 of 10 |
| `timeout -s KILL` | 20 of 20 | 20 of 20 | 20 of 20 |

**Test.** `sigkill_resets_a_shared_tcp_output` fails on the old command. Its earlier version killed only the `timeout` around the command, and stays as an expected failure, `sigkill_of_a_wrapper_resets_a_shared_tcp_output`.

**Cost.** A second process and about 6 ms, only with a TCP socket as output.

### The watchdog is deleted

It was a tracer in a program that otherwise copies bytes, it had caused [the next bug](n-connect-shutdown-races-upload.md), and the usual way to send SIGKILL, `timeout`, defeated it.
We then ran the controls that we should have run first. Under a parent that shuts the socket down, five runs each:

| The peer sees | `connect`, without the watchdog | `nc -N`, `socat`, `ssh -W` |
|---|---|---|
| After the server's reset | Reset | End of file |
| After SIGKILL, a killed wrapper or a failed open | End of file | End of file |

No script can rely on more than those programs give. Keeping the child without `ptrace` would have kept 98 of the 100 runs above, but also the second process and a result that depends on a race.
The contract is now: deliver all data, reset after a failure that the process sees, and otherwise use the exit status. `sigkill_resets_a_tcp_output_at_its_last_close` replaces the test above,
and the two cases below are documented limits without expected-failure tests.

## Limits

**A killed wrapper.** `timeout -s KILL` kills itself too. The parent waits for the wrapper, whose end we cannot delay, and its FIN leaves first. No process can take a FIN back.

**A failed open, on a socket that the parent keeps,** ends cleanly: `failed_open_resets_a_shared_tcp_output`.

| Attempt | Result |
|---|---|
| Always reset | That test passes, and `failed_open_keeps_the_later_output_of_a_script_to_its_tcp_socket` fails: `connect \|\| fallback` loses its socket |
| Leave a zero linger time | The script's later output was [discarded](n-connect-shared-tcp-socket.md), 10 of 10 |

No process that outlives the command can do better. A parent that closes the socket without a write may have ignored the failure, or have run a fallback that stored the peer's upload or had an empty answer.
The socket's history is the same, and the right ends are opposite. Only the parent knows, and it has the exit status.
