# A full or stopping service let the proxy accept messages, which were then dropped

**Found by** an independent model's test of the fixes for [K30](k30-stopping-service-discards-transfers.md) and [K34](k34-full-service-displaces-sessions.md), which caused it.
During a host's restart, 17 of 21 accepted messages were lost, and at a full service 10 of 10. With 0.4.0 their senders got error replies.

**Cause.** Those fixes made a service listen while it takes no new streams, for the sake of resumes. A visitor replies with success at the join, and ended a busy request after 30 s or at the withdrawal.
We had recorded that as a reset in place of an error reply, and overlooked that an application which has closed sees no reset.

**Fix.**

- The reply to a join says whether the service takes new streams (extension 20). If not, or after a `busy`, the proxy waits for the confirmation, so a failure is an error reply again.
- A request that has had its reply, on an older circuit or in a race, waits for room for 15 minutes, and for a successor for 30 s after a withdrawal.

A control message would have come a round trip after the join, and so after the reply.

**Figures.** No accepted message is lost in either test (one run each).

**Cost.** The gateway sees two more bytes in a busy service's reply. A visitor of 0.4 does not offer the extension, and still replies early at a full or stopping service.
A request that crosses the [announcement of a stop](k40-restarted-service-resets-request.md) for good gets its reset after 30 s.

**Test.** `stopping_service_gets_no_success_reply_for_any_visitor`.
