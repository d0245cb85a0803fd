# Two regressions of the wait at a taken endpoint address

**Found by** an independent model's test of [that fix](n-endpoint-address-taken.md).

## A killed endpoint's sessions hung

With 0.1 s of loss or a paused client around the kill, no reset came in 60 s; the limit was 15 minutes. Before that fix it came in 0.3 to 1.1 s.

**Cause.** No exit reported a closed link, so the closed port never counted. The client sees the same as after a move, and cannot serve both cases at once.

**Change.** A port that stays closed for two minutes counts by itself. In one run of each trigger, the resets came after 121 s.
`stream_of_a_killed_endpoint_is_reset_although_no_exit_saw_its_link_close` tests both sides of that bound.

**Cost.** A user whose endpoint's old address refuses connections has two minutes to correct it, not 15.
The reset is still late, so the README lists it, with `stream_of_a_killed_endpoint_is_reset_promptly_although_its_link_timed_out`.

That change lost sessions and was [undone](n-closed-port-timeout.md).

## A router's reset stalled sessions for 2.5 s

A NAT router that has lost its table answers with resets without the ACK flag. The filter dropped them, and each exit kept its dead link until the heartbeat timeout.

**Rejected.** Removing the filter loses the sessions of an address that is taken at once. Reporting every `ECONNRESET` as a timeout delays the reset after any kill with unread input.

**Fix.** The kernel counts a filtered segment in `sk_drops` but not in `tcpi_segs_in`. A filtered link whose drops rise alone while TCP retransmits now ends as a timeout, which is no evidence of a stopped endpoint.
The filter checks no sequence number, so without the retransmission a blind reset could close a working link.

**Figures.** The longest round trip at five flushes fell from 2.5-2.6 s to 0.33-0.44 s. Without the filter it was 0.03 s. Six of six sessions still resume after a taken address.

**Test.** `session_resumes_before_the_heartbeat_timeout_when_a_router_resets_the_link_to_its_endpoint`.

**Cost.** One system call for each new link, and six at each maintenance visit of a link to an endpoint.

## A kill during the client's pause

Exits [now remember a stop](n-exit-address-taken.md), so a client that was paused or offline gets the reset when it returns. That needs a link at the time of the kill, and idle ones last 3 to 5 minutes.
`client_learns_that_its_endpoint_was_killed_during_its_pause` tests it. A kill whose last packets are lost stays open: the exits then receive exactly what they receive after a move.
