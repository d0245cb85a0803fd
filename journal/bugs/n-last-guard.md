# Streams stalled for seconds behind the last guard, or for good

**Found by** [a large network](f48-stalls-without-a-standby.md#both-guards-open), and by an independent model's [test of an isolated guard](n-isolated-guard-resets-streams.md).

**Cause.** A further guard was tried only after the last one's link had timed out, or after its refusal. A guard that answered the client and reached no middle did neither.

Earlier attempts acted on a circuit's stall, which any exit can cause, and so were discarded. But the threat model already has a bounded answer for this state.
While one guard is down, the other can send open streams to two fixed reserves by refusing them. Anything that only this guard or the local network can cause may have the same effect.

**Fix.** Two more conditions count like that refusal.

| Condition | Why no later hop can cause it |
|---|---|
| The guard's heartbeat is overdue, and the streams have stalled | The heartbeat is the client's own observation. The other guard must have failed before the silence began, so a local outage, which silences both, contacts nobody |
| The guard has failed to reach six middles in a row, or all that exist, and carries no working circuit | An attacker with 5% of the middles draws six once in 60 million times. Timeouts arrive in a cluster after the successes, so the count alone would not do |

We rejected treating an isolated guard as down, which would serve new streams too. If the middles are down instead, the client would then walk through all twelve guards.

| `fault-last-guard`, virtual time | Longest gap before | After |
|---|--:|--:|
| The last guard is paused | 3.4 s | 1.1 s |
| It reaches no middle | Until the end | 3.3 to 3.6 s, with three middles |

**Tests.** That scenario, and `pool/tests/last_guard.rs`. Its two tests of a move fail without the fix, and three others assert that no reserve is contacted.

**A leak in the first version**, which an independent model's test found. A server that sent on 24 circuits at once queued a second on a line of 500 kbit/s. That made a healthy guard's heartbeat overdue, and the client contacted both reserves.
We had forgotten that heartbeats are dated by when they were written. A guard now counts as silent only if its last input was punctual, and TCP's round trip is within 150 ms of its minimum.
The second rule had the same flaw, since overdue handshakes counted as unreached middles. Only the guard's own reports do now, so an isolated guard is left after its links' timeout.

The same test found that a service's host took these reserves too, although it promises to contact no further guard for an hour. So had the older rule for refusals, by the code.
A host now has no reserves for resumes.

**What remains.** The heartbeat takes up to 0.85 s, and then come a connection and a build. A shorter wait would have to act on a late handshake, which an exit can cause by filling the client's line.
Streams that only receive now and then, and those to hidden services, still wait for the link's timeout. New streams get no reserve while the guard is isolated.

Cost: while one guard is down, a silence of 0.85 s under a stalled stream shows the client to its first reserve.
