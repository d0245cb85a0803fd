# A moved idle session lost its slot

**Found by** an independent model's test. Guards had `max_circuits = 30`. A middle restarted, and 20 idle sessions moved to their standbys. 25 s later other clients filled the guards.
When the sessions then received 200 kB each, 3 to 10 of them stopped after 21 kB, and were reset 55 s later.

**Cause.** A relay learnt that a standby was in use only when it had carried 16 KiB, which can take an idle session hours. Until then it counted a tenth, and new users got the rest.

| Option | Verdict |
|---|---|
| Keep lost circuits' slots for longer than 20 s | No time is long enough, and a circuit that its client closes leaves none |
| Count standbys in full against new users | Halves the capacity |
| Let an old standby exceed `max_circuits` | Any client can age a standby |
| The client pads the circuit to 16 KiB | 16 MB for a thousand moves, and a refusal would tear the session down |
| **The client says so** | One frame |

**Fix.** After a standby has had streams for 1 to 2 s, the client sends `Activate`. The delay lets transfers take free slots first. A relay without a slot tears nothing down: it tries again each second, and new users wait meanwhile.
The guard passes the frame to the middle, and there it ends, so it is no signal from a guard to an exit.

**Test.** `an_idle_stream_on_a_standby_gets_the_slot_of_its_former_circuit`. The case that showed the bug lost 0 of 20 sessions in three runs, and 3 of 20 in one without the fix.

**Cost.** An idle session that has moved, and whose former circuit has become its standby, counts twice. A refused move keeps new users out for 2 s instead of 1.
`fault-small`, `fault-full-exit` and `fault-random-moves` were unchanged, in two runs each.

## A refused activation was silent

A second independent test restarted one of two guards. The other had 10 free slots for 20 moved sessions, and the client never learnt that the rest had none. It left them there while the first guard was empty for 25 s. 4 to 8 of 40 sessions were reset.

**Fix.** After 3 s without a slot, the relay sends `Draining` with the reason `activation_refused`. The client treats the relay as full, and replaces the circuit before it leaves it.
A teardown would have been simpler, but resets an idle session that has no other route. The relay test above checks the report, and `stream_leaves_a_relay_without_a_slot_only_for_another_route` the client. That one fails when the client ignores the report.
In three runs of that case no circuit was torn down with `activation_refused`, and no session was reset. Our one run without the fix had 38 such teardowns, though no reset.

**Rest.** While every route is full, such a session may move between standbys every few seconds. Beyond 16 KiB it [waits for a slot](n-full-routes-reset.md).
