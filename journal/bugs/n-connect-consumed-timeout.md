# `connect` ended a timed-out upload cleanly

**Found by** an independent model's test of [the fix for a consumed reset](n-connect-shared-tcp-socket.md).

**How it showed.** Standard input and output were one TCP socket, whose peer was cut off. In 6 of 30 streams the server got the truncated upload and an end of file.

**Cause.** Linux reports every socket error once. The check for an error that a write had consumed knew only ECONNRESET, and this was EHOSTUNREACH or ETIMEDOUT.

**Fix.** Every error but EPIPE counts. The message no longer uses `eprintln!`, which panics if standard error is the failed socket too.

**Test.** `timeout_of_standard_input_resets_the_destination_although_a_write_has_consumed_it`. The script gives 10 resets of 10.

**A suspicion.** The test's first version had a server that wrote without end and never read. It wrote 33 GB: while `connect` waits to deliver the rest of its input, it discards the download without a bound.
