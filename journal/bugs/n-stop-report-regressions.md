# Reports of a stop reset the streams of running far ends

**Found by** an independent model's test of [the wait at an exit's address](n-exit-address-taken.md) and of [the fix for broken IPv6](n-silent-family-hides-killed-exit.md), within 20 minutes.

**The wrong guess** was that a closed port is harmless unless the process has died. A running node behind a one-way cut times its links out, and their resets pass the cut, so it has "closed a link" too.

| Case | Cause | Fix | Before | After, one run |
|---|---|---|---|---|
| Regression: an exit's IPv6 port is closed, and its IPv4 input is cut for 10 s | Any closed port outranked silence | Only at the address of a recorded stop, which is the one that carried the link | 16 of 16 reset | 0 of 4 |
| Regression: an endpoint restarts on the other address of its name, whose input is then cut | The old stop outranked silence, and the client still counted it as a closed port | A stop before the latest handshake counts as unreachable | 9 of 9 reset | 0 of 3 |
| A firewall rejects a former exit | Only links to listed exits had the filter | A request for an exit's position attaches it too | 12 of 12 reset | 0 of 4 |
| Regression: an exit is killed and gets a new identity during the client's pause | Only a closed port became `Stopped` | Another identity at a relay's address does too | Reset after 55 s | At once |

By reading, a closed port at a *new* address of an endpoint's name outranked silence at the cached one in the same way. It no longer does.

**Rejected on paper.** Ignoring an address with an `unreachable` route: that route may be new, and the address the one that carried the link.

**Tests.** `a_closed_port_does_not_count_while_the_address_of_the_last_link_is_silent`, `stop_of_an_earlier_process_resets_no_stream_of_an_endpoint_that_has_closed_its_links` and
`stream_survives_while_another_host_refuses_connections_at_the_address_of_its_former_exit`. `a_silent_address_does_not_hide_the_closed_port_of_a_relay` had asserted the first regression, and now closes a link first.

**Cost.** Behind broken IPv6, a killed exit's resets take 1.0 to 1.5 s (one run of each variant), but 55 s unless two of the path's middles had a link to it. A stream with a standby has those.
`stream_of_a_killed_exit_is_reset_promptly_although_its_second_address_is_silent` shows the rest, and is expected to fail.

## A stop that seemed older than a handshake

`client_learns_that_its_exit_was_killed_during_its_pause` passed 20 of 20 runs, and then failed in a full CI run. The client had been paused with a handshake in flight, and read the reply after the kill.
It dated the handshake by that reading, so the stop seemed to concern an earlier process, and the reset took 55 s. A handshake now has the time at which its build started.
`handshake_reply_that_is_read_after_a_pause_does_not_hide_a_stop` fails without that. By reading, a build that spans a restart now makes the old stop look current until the next build.

## A former exit's stop was not recorded

An independent model's test killed a relay that had lost its exit role, during the client's pause. The reset took 55 s in 2 of 2 runs, since relays checked only listed exits' ports.
They now also remember who has admitted a circuit as its exit. Test: `client_learns_that_its_former_exit_was_killed_during_its_pause`.
