# F3 in the plain HTTP proxy and `connect`: a paused reader lost its download

Found by an independent model's test of the clients and connectors. The data path's part of F3 has its own file.

**How it showed.** `curl -x http://... | (sleep 370; wc -c)` got a tenth of 2 MB. With the kernel's timer shortened, 11 of 20 downloads through
plain HTTP and `connect` were truncated.

**Cause.** The 30 s timeout for the next request began when the response had been written, not read. The socket was then closed with a full
send queue, which Linux discards after 340 s of a zero window. `connect` half-closes, so it lost data through the data path's close.

**Fix.** The idle timeout begins when the send queue is empty, and both of the proxy's sockets close only once it is
([F7](f07-plain-http-data-before-reset.md)). `connect` keeps its socket until the client has [confirmed the upload](f12-connect-exit-status.md).

The same mistake was in three more places of `connect`, which reading it for the [table](n-tcp-parity-table.md) showed:

- It exited at a failed write to standard output. If the program has closed standard input too, its input is finite, and is now delivered first.
  Otherwise, as in `connect < file | head -1`, the stream is still reset, with status 1.
- It exited at a failed read of standard input, with unsent bytes. It now waits until the client has them. This has no test.
- After a reset it stopped reading standard input, so a program that writes before it reads never got the data before the reset. The input is now discarded.

**Tests.** `plain_http::socket_stays_open_while_it_holds_part_of_the_last_response`,
`connect::upload_of_a_program_that_has_left_arrives_although_the_destination_replies` and
`program_that_reads_after_its_upload_gets_the_data_before_a_reset` fail on the old code. The paused rows of `tcp_parity` let the real timer expire.

**After.** 0 of 20 truncated.

**Cost.** A paused application holds its descriptor for as long as it pauses.

**One unexplained run.** At a load average near 90, one `connect` download of 20 had 1,646,432 of 2,000,000 bytes. Three reruns lost nothing. The script's server closes its
socket at `connect`'s half-close, so its own kernel discards whatever the exit has not yet taken, as it would over plain TCP. That fits, but we did not confirm it.
