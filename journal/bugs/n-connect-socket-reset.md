# `connect` gave the peer of an inetd socket a clean end for a reset stream

Found by an independent model's test of the clients and connectors.

**How it showed.** With a TCP socket as standard input and output, 20 of 20 truncated replies ended in an end of file. The peer cannot see the exit status.

**Cause.** The process exited with the socket's default linger time.

**Fix.** A TCP socket on standard output has a zero linger time until the download is complete, and `connect` waits for the peer to acknowledge all output before either kind of close.

From reading, there was a second way: Linux reports a reset once, so if the upload's write took it, the download read an end of file and shut the output down. `connect` now asks the upload first
when its socket has hung up without an error. No test forces that race.

**A wrong first version.** To protect [F17](f17-connect-shared-output.md), it left alone any socket that is also the parent's standard output. Its own test failed, because tests run under `timeout`: every wrapper hid
the reset again. A shared socket is now left alone only if the open fails, so that `connect a || connect b` works, or if it is not standard input too.

**Test.** `connect::tcp_socket_on_standard_output_ends_as_the_stream_does_after_all_data` fails on the old code.

**After.** 20 of 20 are resets. **Cost.** A script under inetd can still write after a reset stream, but its connection ends in a reset, which discards what is unsent when the script exits.
