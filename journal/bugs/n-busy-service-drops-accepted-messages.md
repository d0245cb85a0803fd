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

**Cost.** The gateway sees two more bytes in a busy service's reply.
A request that crosses the [announcement of a stop](k40-restarted-service-resets-request.md) for good gets its reset after 30 s.

**Test.** `stopping_service_gets_no_success_reply_for_any_visitor`.

## Visitors of 0.4

They do not offer the extension, and reply with success at any join. So a busy service now leaves their joins unanswered, unless one of its streams waits for a resume: a join does not say whether it brings one.

| A visitor of 0.4.0, one run each | Before | After |
|---|---|---|
| Accepted messages lost at a full service | 10 of 10 | None; 10 error replies |
| The same during a stop of 27 s | 22 of 23 | 0 of 2; 26 error replies |
| Longest stall of 100 sessions after a gateway's kill | 3.6 s | 3.8 s |

**Still open.** Such a visitor loses a request on a circuit that it already has, and while any stream of the service is detached. The service cannot hold back that reply, which involves no message.
`stopping_service_gets_no_success_reply_on_an_older_visitors_open_circuit` shows it, and is expected to fail.
No change to a service can remove that: the released client replies before it sends anything, so a request that crosses the circuit's teardown is lost whatever the service does.
Serving such requests during a stop would use ports that the owner has withdrawn, and a full service would exceed its limits.

**Cost.** At a busy service, such a visitor builds no standby, so a stream without one moves only after the service has seen the teardown.

**Test.** `stopping_service_gets_no_success_reply_for_a_visitor_without_the_busy_extension`, which fails without the fix.
