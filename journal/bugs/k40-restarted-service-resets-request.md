# The first request after a service's restart was reset

**Found by** a model's reading of two promise checks, which had dismissed it, and shown by an independent model's test: 6 of 6 requests failed after the new instance had printed its hostname.

**Cause.** The visitor still had circuits to the old instance, which answered `connection_refused`. That is final.

**First fix.** A stopping service answers `busy`, which proves that no byte has reached the server. The visitor repeated the request there with the pool's backoff, and meanwhile fetched the descriptor. 0 of 6 requests failed.

That was not enough. An independent model's test with 15 ms per link and 20 idle sessions lost 19 of 80 requests, where 0.4.0 lost 2. The old instance now kept its circuits beyond its successor's publication.
A request that was on its way when they closed might have arrived, so it could not be repeated elsewhere. Our own test on loopback hit the same race once.

**Fix.** At its stop, a service sends an empty list of gateways on each circuit. The visitor sends that instance no further request, and fetches the descriptor. `busy` remains for the requests that cross the list.

With that, 0 of 80 requests failed, but 67 of 80 of a visitor of 0.4, which repeats a busy request in every round trip. So the old instance now also ends sooner: an idle stream waits 0.5 s instead of 1 s,
the circuits outlast the last stream by 0.3 s instead of 1 s, and a successor in the same client cancels the withdrawal. That visitor then lost 8 of 80 (one run each).

**Cost.** A circuit has three updates of its gateways at once instead of four. If a transfer prolongs the stop, a request of a visitor of 0.4 on an older circuit waits for its end, and is then usually reset.

**Test.** `request_reaches_a_restarted_service_while_the_previous_instance_has_streams`.

## Visitors of 0.4

Such a visitor replies with success at once, and looks for a successor only when it has no circuit to the old instance. So it loses each request until its circuits close.
They closed with the service's last stream, the withdrawal and 0.3 s more. The wait for a [receipt](k30-stopping-service-discards-transfers.md#silence-is-no-proof) had added to that, since its probe left only at the stream's next timer.

**Fix.** The service sees from the join's offer that the extension `Busy` is missing, and then:

1. Closes each of that visitor's circuits as soon as it has no stream. The 0.3 s remain only after a stream whose end the visitor has not confirmed. The probe leaves with the stop.
2. Serves a request by the ports and keys of a successor in the same process, as long as a stream from before the stop keeps the circuit open. Without a successor it refuses, since the owner has withdrawn the service.
3. Sends no empty list of gateways. Its standby is closed, so it needs them for a resume.

Requests reset of 80, with release builds and 15 ms per link, one figure for each run:

| Service | Idle streams; requests after the new hostname | The same, each session chats | Idle streams; requests from the stop on |
|---|---|---|---|
| 0.4.0 | 1, 1 | 0 | 44 |
| Before | 20, 20 | | 65 |
| Each circuit closes 0.3 s after its last stream | 16 | 79 | |
| The same, without the 0.3 s | 6 | | |
| Steps 1 and 2 | 1, 1 | 0 (an earlier form) | |
| All three | 0, 2 | 0 | 11 |

**Cost.** Step 3 makes the first request after a restart take 1.7 s instead of 0.9 s, since the visitor tries the old gateways first; it does so with a service of 0.4.0 too. A served request belongs to the old instance, and ends by the rules of its stop.
A request that crosses the circuit's teardown is still lost, in any release. So is one beside a stream that delays the stop of a whole client, which has no successor yet.

**Tests.** `stopping_service_closes_an_older_visitors_circuits_that_have_no_stream` and `older_visitors_request_beside_an_active_stream_is_served_after_a_restart`.
