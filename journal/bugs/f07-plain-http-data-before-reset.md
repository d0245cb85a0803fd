# F7: the plain HTTP proxy discarded data before a reset

Found by an independent model's test of the clients and connectors.

**How it showed.** With curl's consumer behind and the exit killed, 189-203 kB of 400 kB arrived. With no fault, a complete response of
1 MB arrived as 222-251 kB if the pipelined request after it failed.

**Cause.** The application's socket had a zero linger time, and was dropped as soon as hyper reported an error. That discarded its send
queue, and hyper's own buffer.

**Fix.** The proxy no longer uses hyper. It rewrites heads with `httparse`, and copies bodies unchanged while a small scanner finds their
end (`proxy/plain_http/`). Every byte that it has read is written before an error counts, and `Connection::close` waits for an empty send
queue before either kind of close. Meanwhile it discards the peer's input, since a peer that is blocked in a write would never read.

**Why not with hyper.** We read its dispatcher (1.13) and built no variant on it. It returns on a body's error without flushing; a write error
ends the connection although a response is readable (F11); with `half_close` it does not read during a response, and without it a
half-close is an error (F30); and `http::Uri` rejects `"` and `<`. Three adapters around its sockets and bodies might have covered all but the last.

**A trap on the way.** Linux reports a reset once, to a read or to a write, and later reads return an end of file. A proxy that writes an upload
while it reads a response can thus turn a reset into the clean end of a close-delimited body. `Connection` remembers a write's error, unless that is
EPIPE, which means that the FIN came first.

**Tests.** `plain_http::reset_follows_the_body_that_a_paused_application_has_yet_to_read` and
`complete_response_arrives_although_the_next_pipelined_request_fails` fail on the old code. Also the unit test
`reset_that_a_write_has_reported_is_no_end_of_file`, and the rows of `tcp_parity`.

**After.** 5 of 5 and 10 of 10 transfers of the two reproduction scripts are whole.

**Cost.** A reset waits for the reader. An application that writes over 16 MiB and reads nothing for 15 minutes is reset, as in the data path.
A close-delimited response is no longer converted to chunks, so it ends the application's connection. A 200 MB download took 2.0 s against
2.2 s (median of 5, on busy cores).

## A bug of this fix

A model that tested the change found that a complete close-delimited response ended in a reset after a pause of 105 s, for 15 of 21 sizes. The exit's
keepalive draws a reset from the closed server, which follows the FIN onto the internal socket. The proxy took any failure of that socket to mean
that the request was incomplete. It now decides that when the request ends, and forwards a response's end of file at once.
`plain_http::reset_after_a_complete_response_leaves_its_end_of_file` fails without this. The table had missed it, since only some sizes put the tail there.

The first reproduction script also failed once at a load average near 90, with 188-267 kB. It kills the exit after a fixed 2 s. On a starved core it failed in 4 of 6
runs and its CONNECT control in 2 of 6, so the bytes had probably not reached the client. With less load it passed 4 of 4.
