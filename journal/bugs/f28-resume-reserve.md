# F28: any client can take the reserve for moves (open at guards and middles)

From [the standby record](../standbys.md) and the limits.

**What happens.** A guard or middle whose uplink is full admits 50% more circuits if they declare a resume. A client without any stream can declare that. So can one at an exit, on its way to an endpoint.

**What we fixed.** A far end can verify a resume, and there the reserve is now bounded in number, time and share ([F21](f21-probed-resume-circuits.md)).

**Why a forwarding hop cannot.** We worked through these designs and built none, since each fails on paper:

| Design | Why it fails |
|---|---|
| The far end vouches for the resume | The client opens one real stream first, or runs the far end |
| A token from the lost circuit's relay | That relay is dead. A token issued in advance is available to every client, and links the two circuits |
| Open the reserve only after this relay has lost a link | A move comes here because *another* relay has failed, which this one does not see |
| A share per previous hop, at a middle | An honest mass move can come through one guard, and a greedy client uses several |

Any proof shows at most that a stream exists and has lost its circuit, and a client can arrange both by closing its own link.

**A second review** asked whether a share could at least bound one client. A guard has one. A middle sees only guards, so one client with *n* circuits over *g* guards
sends it the same frames as *n* clients of those guards whose middle has failed. It must admit the second, and so admits the first. A per-client tag from the guard would separate them only within one guard, would let middles link
a client's circuits, and could be forged by any client that runs a guard. A share of 7/8 per link would leave an eighth against a client with one guard and a fifteenth against one with two, and would refuse an eighth of the honest moves in a network with one guard.

**What holds.** `max_circuits` is never exceeded at a guard or middle. At a guard, one client leaves an eighth of the capacity and reserve together. The limits and the threat model say so.

**Test.** `admission::a_client_without_streams_gets_none_of_the_reserve_for_moves` is expected to fail.

## No fix is possible

Take any rule by which a guard or middle admits a move, and any history in which it admits one. A client can produce that history alone. It opens a stream, which costs it nothing, and then closes its own link or delays its own packets.
The hop, the far end and every other relay then see an honest client whose guard has failed, because that is what has happened. So no evidence separates the two, even if hops could link circuits and trusted each other.
A rule can only limit *how many* moves one client gets, which needs its identity. A guard has that and applies it. A middle would need a tag that links a client's circuits.

**The harm is bounded.**

| What | Bound |
|---|---|
| Circuits | 150% of the capacity, and never above `max_circuits` or the limit on memory |
| Admitted circuits' progress | 2,389 bytes/s each instead of 3,584, if all are busy at once |
| Low-rate load | A move is refused at 70% of the measured uplink, like a new user |
| Other clients' moves | Refused at that relay, like those of a real mass move. Their streams stay open, and try the path's other two middles |
| New users | None beyond what filling the ordinary capacity already does, which needs no lie |
