# `connect` hid a reset from a TCP socket that its parent might hold

**Found by** an independent model's test of [the previous trade-off](n-connect-shared-tcp-socket.md).

**How it showed.** With a TCP socket as standard output only, a broken download ended in an end of file: 20 of 20 under a supervisor of another user, 10 of 10 if the parent kept its copy.

**Cause.** The reset depended on the linger time and the last close. That silently discards a script's later output, so we had left shared sockets alone.

**Fix.** Once the stream has opened, a failure always resets the socket. `connect` with `AF_UNSPEC` does that at once, so a parent's `shutdown` cannot send a FIN first, and a script's later write fails instead of vanishing.

We kept the look at `/proc` for a failed open. Without it, either `connect || fallback` loses its socket, or an inetd peer gets an empty download with a clean end.

**Tests.** `reset_reaches_a_tcp_socket_that_the_parent_keeps_open`. One case of `tcp_socket_on_standard_output_ends_as_the_stream_does_after_all_data` had required the clean end; it now requires the reset. The script gives 10 resets of 10 in both modes.

**Cost.** A script cannot write to the socket after a broken download. After a failed open, a parent that keeps the socket or belongs to another user still gets only the exit status.
