# A far end that was killed after its link had closed gave a late reset

**Found by** a model's review of the known issue "Missing proof of a kill", and shown on real processes.

**Symptom.** An exit or endpoint was paused or cut off for over 8 s, and then killed. Its streams were reset after 55 s or 15 minutes. By reading, so were an endpoint's if its link had closed as idle while the client was offline.

**Cause.** We had taken these for kills without proof. But the far end's kernel still sent its FIN on the [monitor connection](n-unprivileged-relay.md). The relay had closed that 5 s after a failed link, and at once after an idle one.

**Fix.** The connection outlives its link by up to 15 minutes, with its usual probe every 20 s. A new link or a lack of descriptors ends it. Idle links to exits are exempt, since they last 45 minutes anyway.
The evidence is the same as before, and no format changes. A FIN can be late by one cut, as it always could beside an idle link, which has no heartbeats.
Dating the stop by the link's closure was rejected on paper: it would look older than handshakes through other relays, and this relay's closed port would then not count.

**Tests.** `client_learns_that_its_paused_exit_was_killed`, `client_learns_that_its_paused_endpoint_was_killed` and `client_learns_that_its_endpoint_was_killed_while_it_was_cut_off`.
They fail without the fix. The idle link has no test: with a client paused for 7.5 minutes, the link stayed open, and both versions reset the stream at once.

**Cost.** One descriptor at each end, and two packets per 20 s, for 15 minutes after an exit's last link to an endpoint.

## Kills that cannot be proved

In each case, a far end that still has the stream gives the client the same observations. A reset would drop that stream's accepted bytes.

| Case | The live far end that looks the same |
|---|---|
| No FIN arrives: the host loses power, or a cut outlasts the FIN's retransmissions (about 100 s by Linux's defaults) or the relay's probes (80 s or more) | One that is cut off, or whose address another host has taken. Both are silent or refuse connections |
| No monitor connection existed: a lack of descriptors, or an exit's links were one round trip old | One behind a firewall that starts to reject. Waiting for the connection would cost [most builds a round trip](n-kill-before-monitor-connection.md) |
| A TCP proxy is in between | One whose proxy restarts |
| A NAT router changes the source port | One behind a proxy that copies the segment size, as load balancers can (not tested). The size alone would accept that proxy's restart as a kill |
| A second address is silent, and only one middle had a link | One in an ordinary outage, if that middle lies. The other middles report only silence, so a single relay could end streams |
| An endpoint is killed over 15 minutes after its last link has closed | One whose address another host has taken. This is the limit that we chose for the descriptor |
| A hidden service | One whose host is offline. Only its guards see a connection close, and [they cannot tell that from a proxy's restart, or pass it on without a mark](k41-killed-service-and-revoked-key.md#a-kill-open) |
