# A host at an exit's address reset its streams

**Found by** reading, after the same bug [at endpoints](n-endpoint-address-taken.md). The pool's model shows it; we have not run it on real processes.

An exit's connections to servers normally use the address that it listens on, so a lasting change ends them anyway.
Streams could survive if the exit regains the address within 55 s and their servers were silent, or if it connects from another address.

**Cause.** Two middles that find the port closed, or another identity there, count as proof that the exit has stopped.

**Attempt.** We required a closed link first, as for endpoints. The test passed, but an exit that was killed during a client's outage of 5 s gave its reset only 56 s after the client's return.
An address that is taken at once would also need the socket filter on every link between relays. That pair had caused [two regressions](n-endpoint-reset-regressions.md) at endpoints, so we withdrew it.

## Fix

The second attempt is the first one, with remedies for both objections.

1. The client resets an exit's streams at once only if the exit has also closed a link or announced its shutdown.
2. A relay's links with an exit, in either direction, get the filter that drops resets without the ACK flag. Their [detection](n-distant-router-reset.md) became faster.
3. When an exit or endpoint closes a link, its neighbour connects to its port 200 ms later. If that is refused, it answers later requests with `Stopped` and the time since then.
   The client takes that for a closed link if it has had no handshake with the far end since. Idle links outlive their circuits, so this covers a client that was paused or offline.

**Rejected on paper.**

| Idea | Why not |
|---|---|
| No filter; count only a FIN as a closed link | A killed process with unread input sends a reset, and on a busy link it nearly always has some |
| Filter the resets *with* the ACK flag, so that a router's reset acts at once, and tell the two by `sk_drops` | TCP's own drops share that counter, so errors would lose data. Teardowns across a one-way cut also need those resets |
| Remember a closed link without the check of the port | An endpoint closes idle links every few minutes |
| `Stopped` without a time | An exit that saw a restart would testify against the new process's sessions after a later move |
| The filter on every link | Three system calls at each of a link's ten timers a second, and a slower recovery from resets, where no client needs it |

**Tests.** `stream_waits_while_another_host_refuses_connections_at_the_address_of_its_exit` was the expected failure. On real processes there are
`stream_survives_while_another_host_refuses_connections_at_the_address_of_its_exit`, which ends with a kill, and `client_learns_that_its_exit_was_killed_during_its_pause`.
`stop_during_an_outage_resets_streams_and_one_before_the_latest_handshake_does_not` checks both sides of the time.

**Cost.**

- If none of a path's middles sees a link close, a killed exit's streams are reset after 55 s, or at its restart. That takes a kill during a pause or cut of over 2.75 s, lost last packets, or a host that reboots without the daemon.
  The middles then see what they see at a taken address, and we keep the data. `stream_of_a_killed_exit_is_reset_promptly_although_its_link_timed_out` is expected to fail.
- After a firewall resets all IPv4 links of a dual-stack exit, streams resume in 0.7 s, not 0.2 s (one run).
- A connection without data for each link that an exit or endpoint closes.

**What remains, by reading.** A firewall whose resets of established connections have the ACK flag still looks like a killed process. So does any, on a link that is older than the relay's exit role.

A [monitor connection](n-unprivileged-relay.md) has since replaced the filter and the closed link.
