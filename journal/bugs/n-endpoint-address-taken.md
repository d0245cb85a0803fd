# Sessions did not resume at an endpoint's new address

**Found by** an independent model's test of [that repair](n-endpoint-address-change.md).

| Case | Cause | Result |
|---|---|---|
| The entry is removed, and added in a second reload | A reload compared only with the previous file | Fixed: the client remembers removed entries. 12 of 12 sessions hung; now 6 of 6 resume |
| Another node has the old address | A wrong identity counted as proof that the endpoint had stopped | Fixed in the pool's model: an open stream waits |
| Another host refuses connections there | So does a refused connection | Fixed below. 6 of 6 sessions were reset; now 6 of 6 resume |

**Tests.** `session_resumes_at_the_address_of_an_endpoint_that_was_removed_and_added`, and `stream_waits_while_another_node_has_the_address_of_its_endpoint`, which failed before.

**Cost.** If an endpoint gets a new key and no relay sees its port closed in between, its former sessions are reset only after 15 minutes.
An independent model's test measured that for a host that lost power and was reinstalled: no reset in 72 s, against 5 s before. The relays cannot tell this from a reassigned address, so we keep the data.

## A host that refuses connections

We first thought that the relays see the same packets as after the endpoint's death. They differ in how the existing link ends:

| Event | The link gets |
|---|---|
| The endpoint is killed | A FIN, or with unread input a reset with the ACK flag |
| The address is silent for 2.75 s, and then taken | Nothing; it times out |
| The address is taken at once | A reset without the ACK flag, in answer to the next heartbeat |

**Fix.** A closed port resets an open stream only if an exit has also reported a closed link, or the endpoint its shutdown, since the last handshake.
That alone leaves the third row, since both resets give `ECONNRESET`. Their timing and the unacknowledged bytes overlap too. So an exit's link to an endpoint has a socket filter of five instructions, which drops resets without the ACK flag.
The link then times out.

**Tests.** `session_survives_while_another_host_refuses_connections_at_the_address_of_its_endpoint` runs on real processes, fails without the filter, and ends with a kill and its reset.
The pool's `stream_waits_while_another_host_refuses_connections_at_the_address_of_its_endpoint` had the same input as the test of a killed endpoint, so no fix could have passed both. Its exits now report the timeout.

**Cost.** With one exit and a line of 10 Mbit/s, the reset still came within 2.4 s in 48 of 48 tries: SIGKILL while idle, in a download and in an upload, and SIGTERM. With 3% loss it did not come within 8 s in 1 of 24.
It comes only when the endpoint runs again, or after 15 minutes, if the link's last packet is lost, or the endpoint dies while it has no circuit of this client: in a long pause, or during the client's outage.
An idle link that the endpoint's host has forgotten takes 2.75 s to fail, not one round trip.

**Not changed.** A refusal at an exit's address still resets its streams at once. A moved exit must be listed again within 55 s to be of use, and in a public network updates take 30 s to 15 minutes.

Two of the costs above were [reduced later](n-endpoint-reset-regressions.md). The exit's case has [its own entry](n-exit-address-taken.md).

A [monitor connection](n-unprivileged-relay.md) has since replaced the filter and the closed link.
