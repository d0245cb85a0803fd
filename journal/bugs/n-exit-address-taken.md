# A host at an exit's address resets its streams (open)

**Found by** reading, after the same bug [at endpoints](n-endpoint-address-taken.md). The pool's model shows it; we have not run it on real processes.

An exit's connections to servers normally use the address that it listens on, so a lasting change ends them anyway.
Streams could survive if the exit regains the address within 55 s and their servers were silent, or if it connects from another address.

**Cause.** Two middles that find the port closed, or another identity there, count as proof that the exit has stopped.

**Attempt.** We required a closed link first, as for endpoints. The test passed, but an exit that was killed during a client's outage of 5 s gave its reset only 56 s after the client's return.
An address that is taken at once would also need the socket filter on every link between relays. That pair had caused [two regressions](n-endpoint-reset-regressions.md) at endpoints, so we withdrew it.

**Test.** `stream_waits_while_another_host_refuses_connections_at_the_address_of_its_exit` is expected to fail.
