# At a full service, new visitors and standbys took the circuits of admitted sessions

**Found by** independent models' tests of load and of hidden services.

| Test | Before | After |
|---|---|---|
| 170 visitors for 128 circuits; a guard is killed for 2 s | 24 of 127 admitted sessions had no progress after 60 s, and 25 new ones were admitted | All 128 continue, and no new one is admitted |
| 100 sessions with standbys; a gateway is killed | 2 stalled for over 5 s, the longest for 7.5 s. The slowest open took 30 s | The longest stall is 3.5 s, and the slowest open takes 0.1 s |

One run each, on a busy machine.

**Cause.** The limit applied to listening circuits, before the service could know who would join. A full service had none, so whoever asked first got each freed one.
It also made room by closing old standbys, whose sessions rebuilt them at once and so closed others.

| Option | Verdict |
|---|---|
| A join declares a resume, and the gateway prefers it | Rejected on paper. It needs an extension, and anybody can declare it |
| Further entries that only admitted sessions learn | Rejected on paper. A list has room for two more, and clients of 0.4 would use them for standbys |
| Always listen, and decide after the join, as a full endpoint does | Taken |

**Fix** (`service/circuit_group.rs`).

- A circuit beyond the limit has 3 s to get a stream. With one, it displaces the oldest circuit that has none. A standby displaces nothing.
- A circuit's first new stream needs a slot. Streams keep the slot of a lost circuit for 20 s, as at an exit. Without a slot the answer is `busy`, so the request waits for up to 30 s as before.
- A resume needs no slot. All circuits of a guard together may reach twice the limit, because one fault can bring both groups' streams to one.
- A client whose new standby is closed backs off for up to two minutes. After a fault it waits about 5 s for the next, so that the resumes of others come first.

**Cost.** A flood can take a quarter of a guard's circuits instead of an eighth. The first version also [dropped the messages of waiting visitors](n-busy-service-drops-accepted-messages.md).

**Test.** `admitted_sessions_of_a_full_service_resume_although_new_visitors_wait`.
