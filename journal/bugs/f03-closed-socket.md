# F3, the data path: a finished stream's socket was closed with unsent bytes

**Found by** an independent model's test of streams: a half-closed request's reply, read after 380 s, ended after 127 kB.

**Cause.** A stream finished when its end of file was in the kernel's send buffer. Linux aborts a closed socket after about 340 s of a zero window.

**Fix.** The stream's handle keeps the socket until its send queue is empty or its peer is gone. No event reports that, so it polls, at most twice a second after the first second. The stream
itself and its circuit are released. This also covers the internal sockets of [plain HTTP](f03-plain-http-and-connect.md). At SIGTERM the socket is closed gracefully.

**Test.** `client_keeps_the_socket_of_a_finished_stream_until_its_data_is_read` checks that the socket has not been orphaned, which needs no 340 s. It failed before the fix.

**Results.** The reproduction script: 6 of 6 truncated before, 0 of 6 after.

**Cost.** A descriptor for as long as the application pauses.
