# A finished stream delayed a client's SIGTERM

A suspicion from reading [the fix](n-lost-final-acknowledgement.md) that caused it, and confirmed only in the engine's simulation.

**Cause.** A client keeps a finished stream until its final acknowledgement has a receipt. At SIGTERM it waits for all streams, so a silent exit held it for the whole 30 s, although no byte was at stake.

**Fix.** During a shutdown, such a stream is closed once it has no circuit.

**Test.** `finished_stream_does_not_wait_for_a_circuit_when_its_client_shuts_down` fails without the fix.

**Cost.** If the acknowledgement was lost, the far end keeps that stream for its resume timeout.
