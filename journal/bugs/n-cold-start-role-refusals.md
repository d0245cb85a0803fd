# In a large cold start, most relays refused circuits for their role

**Found by** the run of [6,500 relays](../punctual-paths.md#full-size), in which 5,807 had done so before the load.

**Cause.** A middle or exit accepts a circuit only from a relay that its own lists have; otherwise it would be a one-hop proxy. The authorities signed before all relays had reached them, one with 5,274, and their lines delayed each download.
One relay's log has 4,050 relays after a minute, and 6,500 after two. A client with later lists then chose relays that did not know each other yet. The refusal is immediate, makes the relay download sooner, and the client takes another route.

**Fix.** The [publications](n-cold-start-publications.md) and [line tests](n-cold-start-line-tests.md) now leave the first lists more complete, and the lines freer. Of 60 relays, 8, 11 and 7 had refused for their role, and now 1, 4 and 4 (three seeds).

| Not built | Why |
|---|---|
| Accept unknown relays while the lists are young | Every exit would be a one-hop proxy during a start |
| Let clients wait an update interval before they use a new relay | A new network would serve nobody for that time |

**What remains.** Nodes download at different times, so any new relay is unknown to some others for up to an update interval. No test shows that.

Cost: none of its own.
