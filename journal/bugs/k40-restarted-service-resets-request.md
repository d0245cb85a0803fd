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
