# K58: a request on a refused spare gets a reset instead of 503 (open)

**Found by** the record J4, and shown by an independent model's test.

**Symptom.** All middles become full after the client has built its spares. Its next plain HTTP request is reset after 0.6 s, although the server has received nothing.

**Cause.** The request's data follows its open at once. The refusal comes from a relay on the path, which could have passed that data on and then forged it. So the client cannot know that nothing has arrived, and a 503 would invite a repetition.

**Test.** `request_on_a_refused_spare_gets_a_response_with_the_cause`, which is expected to fail.

Asking the exit to cancel the request would need another circuit, which relays at `max_circuits` refuse even for a move. Any 5xx status invites a repetition, since curl and others retry those.

Cost: none, since nothing has changed.

**Not fixed.** Withholding the data on a deactivated spare would cost most first requests a round trip. No variant was built. `docs/stream-endings.md` had omitted this case, and now lists it.
