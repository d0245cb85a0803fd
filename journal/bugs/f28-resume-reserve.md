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
