# F17: `connect` shut down its parent's standard output

Found by an independent model's test of the clients and connectors.

**How it showed.** A script whose output is a Unix socket ran `connect`, and died of SIGPIPE at its next write.

**Cause.** `shutdown` acts on the socket, not on one descriptor. It is needed only if closing standard output cannot signal the end.

**Fix.** `connect` shuts the socket down only if it is also standard input, and that input has not ended. The second condition covers a script under
inetd, which comparing the two descriptors alone would leave broken.

**Test.** `connect::shared_standard_output_stays_usable` fails on the old code.

**After.** The script prints all three words. **Cost.** With a socket that the parent also holds, the reader sees no end of file until the parent closes it, as with a pipe.
