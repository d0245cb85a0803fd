# Sessions did not resume at an endpoint's new address

**Found by** an independent model's test of [that repair](n-endpoint-address-change.md).

| Case | Cause | Result |
|---|---|---|
| The entry is removed, and added in a second reload | A reload compared only with the previous file | Fixed: the client remembers removed entries. 12 of 12 sessions hung; now 6 of 6 resume |
| Another node has the old address | A wrong identity counted as proof that the endpoint had stopped | Fixed in the pool's model: an open stream waits |
| Another host refuses connections there | So does a refused connection | **Open:** 6 of 6 sessions are reset |

In the last case the relays see the same packets as after the endpoint's death: optional silence, and then TCP resets. We considered believing a refusal only if no silence preceded it.
But an endpoint that hangs and is then killed looks the same, and its sessions would hang for 15 minutes. An address that is reassigned at once would still reset them.

**Tests.** `session_resumes_at_the_address_of_an_endpoint_that_was_removed_and_added`, and `stream_waits_while_another_node_has_the_address_of_its_endpoint`, which failed before.
`stream_waits_while_another_host_refuses_connections_at_the_address_of_its_endpoint` is expected to fail.

**Cost.** If an endpoint gets a new key and no relay sees its port closed in between, its former sessions are reset only after 15 minutes.
An independent model's test measured that for a host that lost power and was reinstalled: no reset in 72 s, against 5 s before. The relays cannot tell this from a reassigned address, so we keep the data.
