# A far end that is killed just after its link opens gives a late reset (open for exits)

**Found by** our loops of the suite on overloaded cores: `stream_survives_while_another_host_refuses_connections_at_the_address_of_its_exit` failed in one of six runs. The reset came, but as "every usable exit is unreachable", after the timeout.

**Cause**, inferred from the logs. The test kills the exit as soon as the stream works over a new link. That link's [monitor connection](n-unprivileged-relay.md) starts with its first circuit,
and a process that has not yet accepted it and read its preamble ends it with a reset, which is no evidence of a stop. The socket filter had no such window.

Counting an early reset as a stop would lose the streams behind a firewall that starts to reject just then.

**Fix for endpoints.** The acceptor now [answers the preamble](n-monitor-connection-regressions.md), so a relay knows when the monitor connection works. An exit holds back `Extended` until that answer, a failure, or 1.3 s.
The connection starts together with `Create`, and needs two round trips to its one. So, by calculation, the first circuits of a new link take one round trip more.

The same race made `slow_connects_make_no_request_wait_and_end_with_their_streams` fail once on a loaded host. By reading, it had counted the endpoint's descriptors before the monitor connection arrived.

**Not applied to exits.** In a large network most links from a middle to an exit carry one circuit, so nearly every build and move would pay that round trip. The gain is smaller too: any of a path's three middles can report the stop,
and the late reset comes after 55 s instead of 15 minutes. Two cheaper forms were rejected on paper:

| Idea | Why not |
|---|---|
| Open the monitor connection beside the TLS handshake, which is free on a new link | A node that refuses links would get twice the connections, just when it is overloaded |
| Send `Extended`, and hold only the client's first cells, which arrive later anyway | A new state of a forwarded circuit in the data path, for a window of milliseconds |

**Tests.** `endpoint_that_is_killed_right_after_a_streams_open_resets_it` drops the first preamble, and fails without the wait. Four kills of endpoints in other tests no longer wait for the monitor connection.
For exits, the known issue's row includes this case, and `stream_of_a_killed_exit_is_reset_promptly_although_its_link_timed_out` models what the client then observes.
Two kills of exits still wait (`kill_monitored_node`). Their assertions are the same, but they are **less strict** than they once were, and would tolerate a monitor connection that is up to 90 s late.
