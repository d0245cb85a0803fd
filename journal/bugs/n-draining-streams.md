# A stream that only waited for its reader still depended on the network

**Found by** a model that tested the fixes of F1 to F14, and by the table test against plain TCP. `connect` failed a complete exchange if the exit died before the reply was read. After a relay fault, the client
logged "every usable exit is unreachable" for streams that the server had long reset.

**Cause.** The client acknowledged an end of file only on delivery, and the pool did not know that a stream had lost its peer. It kept attaching such streams, and timed them out.

**Fix.** The client acknowledges the end of file on receipt. A stream whose far end has finished or failed reports its result to the pool at once, and drains without a circuit.

**Test.** `complete_exchange_succeeds_although_the_exit_dies_before_it_is_read` and `stream_that_only_waits_for_its_application_needs_no_circuit`. Both failed before.

**Results.** `connect`: 4 and 5 of 26 false failures before, none after.
