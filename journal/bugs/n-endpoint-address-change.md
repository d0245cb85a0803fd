# Open sessions kept an endpoint's old address after a reload

**Found by** a model that tested the client. After the endpoint's host had moved and `address` was corrected, new streams opened, and open ones never resumed.

**Cause.** A stream and its group held the entry with which they had opened.

**Fix.** If a reload removes an address and still lists its identity, the pool gives those streams and groups the new entry, and restarts their builds. Finished circuits stay,
so a mistyped address interrupts nothing. Refusals there reset no open stream, since no exit has reached the endpoint at that address.

**Tests.** `stream_resumes_at_the_new_address_of_its_endpoint` failed without the fix. `stream_survives_a_reload_with_a_wrong_endpoint_address` guards against the fix's own risk.
The reproduction script's session now resumes.

**Cost.** While `address` is wrong, a session that loses its circuits waits for the correction, for up to 15 minutes.
