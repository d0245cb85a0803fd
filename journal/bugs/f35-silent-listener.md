# F35: a client at its descriptor limit left requests unanswered

Found by an independent model's test of an earlier release.

**How it showed.** With a limit of 128, 47 of 150 requests had neither a reply nor a close after 5 s.

**Cause.** The listener has 8 slots beyond its streams. A rejection held one for up to 2 s, until its application closed, so 4 requests a second were answered.
Idle plain HTTP connections could hold those slots too. And the socket pairs of plain requests and lookups had no slot, so with silent connections beside them the
process ran out of descriptors, and `accept` failed.

**Fix.** One rule (`proxy/descriptors.rs`): every socket has a slot, and every socket that outlasts its request has a permit. Without a permit the
reply is written and the socket closed at once.

**Tests.** `descriptor_limits::a_client_at_its_limit_answers_a_burst_without_waiting_for_applications_to_close` and
`sockets_of_plain_requests_count_against_the_limit` fail on the old code.

**After.** 150 of 150 are answered.

**Cost.** At the limit, an application that is still writing may see a failed write before it reads the reply.
