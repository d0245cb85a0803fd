# Two more losses with a TCP socket on the standard streams of `connect`

**Found by** an independent model's test of [the previous fix](n-connect-socket-reset.md), which had caused the second.

| Symptom | Cause | Fix | Before, after |
|---|---|---|---|
| An upload that its sender had reset reached the server truncated, with a clean end | A write to standard output took the socket's error, so the upload read an end of file | At an end of file on a socket that has hung up, the upload checks the last write's error, under a lock that the write holds | 10 of 10, 0 |
| After a failed open with `>&3`, the script's later output was discarded | Only the parent's descriptor 1 counted as sharing, so the zero linger time stayed | Any of its descriptors counts, as does a parent that hides them | 10 of 10, 0 |

**Tests.** `reset_of_standard_input_reaches_the_destination_although_a_write_has_taken_it` and `failed_open_keeps_the_later_output_of_a_script_to_its_tcp_socket` failed before.

**Cost.** Under a parent that keeps the socket or belongs to another user, only the exit status reports a failed open, or the reset of a stream whose input is another file.
