# Streams waited for 15 minutes after a kill, or after a revocation during an outage

**Found by** independent models' tests of hidden services and of the journal's records.

## A revocation: fixed

A key was revoked while its holder was offline for 8 s. Its stream had no reset 60 s later, although the stores told the client that the key was not listed.

**Cause.** That answer failed only requests without an instance. **Fix.** It also fails the streams of an instance that none of its gateways leads to any more.
Our first version accepted two rejections, as for a request. An independent model's test then reset authorized sessions in 4 of 6 runs: two or three stores had missed the key's addition, and the host was offline for 30 s.
Such a fetch now asks every store, and a descriptor that lists the key counts unless a rejection has a higher revision.
That still erred if only outdated stores answered. A session now keeps the day and revision of the latest descriptor that it has opened, and only a later one can end its streams (`only_a_later_revision_revokes_an_authorized_key`).
Revisions of different days cannot be compared, so any of a later day counts. Ignoring those would leave a long session without its reset for 15 minutes.
The reset now takes 11 s after the outage (one run).

**Test.** `visitor_whose_key_is_revoked_during_its_outage_gets_a_reset`.

## A kill: open

The streams of a killed service are reset once it runs again, or after 15 minutes. Those of a killed endpoint are reset at once, because an exit sees its monitor connection close *and* its port refuse, at an address that the client knows.
A wrong verdict drops accepted bytes of a service that is only offline, so the evidence must exclude every outage. We found none that keeps the service hidden:

| Evidence | Why it fails |
|---|---|
| The gateways do not know the service | So it is after 5 s of any outage |
| Both guards saw the host close its link | A host that only receives nothing closes both, and so does a proxy's or a NAT's restart. A service has no port whose refusal could confirm it |
| A monitor connection to each guard, whose close the guard passes on | A proxy or NAT closes that too. And the signal would have to cross the vanguard, so a guard could mark a circuit for a gateway that knows the service's name, and so link that name to its client's address. For that reason no report travels in this direction |
| A signed withdrawal that a store or gateway releases when the service falls silent | Silence is an outage too |
| A second process on the host, which uploads the withdrawal | It would be proof, but needs the keys, the guards and a data path of its own. A supervisor that restarts the client has the same effect: the reset takes 0.9 s |

**Test**, expected to fail: `stream_is_reset_soon_after_the_kill_of_its_service`.

Cost: a fetch after a rejection asks every store. That traffic was not measured.

### A second attempt

We looked for a *last will*: a message that the service prepares, and that leaves only when it dies. The stores and visitors could verify that, whatever lies between.

| Carrier | Why it fails |
|---|---|
| Unsent bytes in a socket, which the kernel sends at its close | `TCP_CORK` and `MSG_MORE` hold bytes for only 200 ms. A closed window holds them until the peer reads, whether or not the process lives. A corked datagram is discarded |
| Shares at both guards, which each releases when its link closes | A link closes in the same way when a proxy on the path restarts, and the guards have no closed port to confirm it |
| The same, with a monitor connection that detects such a proxy | Only hosts would open one, and its segment size is unencrypted. The local network would learn which clients run a service, which today only their guards do. It also fails behind NAT that changes ports |

So a proof needs either a second process on the host or a signal that marks the host. Without one, a killed service and an offline one give a visitor the same observations, and a reset would drop the accepted bytes of the second.
