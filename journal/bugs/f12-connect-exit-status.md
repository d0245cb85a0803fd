# F12: `connect` exited with status 0 before its upload had arrived

Found by an independent model's test of the clients and connectors.

**How it showed.** The server half-closed and read slowly, and the exit was killed: status 0, with 271 kB of 2 MB at the server.

**Cause.** `connect` exited when both directions of its socket had ended. The upload was then in its send queue and in the client.

**Options.** Waiting for an empty send queue leaves what the client holds. The socket cannot report that, since a connection with both FINs carries no
reset. Holding back the client's FIN until the upload is confirmed would block a program that uploads only after the end of its download.
A second connection from the start would double each ssh session's descriptors. We built none of these.

**Fix.** After both ends of file, `connect` opens a second connection with the same credentials, and sends the private SOCKS5 command 0xFC. The
client answers when the stream has closed, which needs the server's TCP to have acknowledged every byte (`proxy/outcomes.rs`). It keeps the last 16,384
outcomes, since the command may be paused in its output. An unknown stream or a stopped client gives status 1. At its descriptor limit the client
does not wait, and the command asks again. A proxy that answers "command not supported", such as an earlier client, gives the earlier behaviour.
Without any input there is nothing to confirm.

**Tests.** `connect::exit_status_0_waits_until_the_upload_has_arrived` fails on the old code. Also the unit test
`only_a_stream_that_is_known_to_be_complete_is_a_success`.

**After.** Status 1.

**Cost.** `echo x | finchway connect` to an echo server on loopback takes 168 ms to exit, against 12 ms (median of 40, on busy cores). Its output and
end of file are not delayed, unless one socket is both its input and output.
