# Directory: agreement without a voting protocol

## Problem

A minority of dead or lying authorities must change nothing, and any node may return with an old or
empty disk. The options here were compared by reasoning; only the chosen ones were built.

## Decisions

**Separate lists, combined by each node.** A joint document needs rounds among the authorities, and
a failed round leaves no document. With separate lists nothing can fail jointly, and the epoch can
be 30 s. The price is size, which `directory-format.md` recovers.

**A majority for the identical record.** A majority for the identity alone would let one authority
supply the address or the handshake key. Carrying each relay's own signature would settle disputes
too, at 64 bytes a relay, or 416 kB of each first download. Identical records cost no bytes. Their
weakness: if a record changes between the epochs of the two live lists of three, a node that
downloads at that moment lacks that relay until its next update.

**Lists are the authority's only state.** They include each relay's age, and peers and relays hold
copies under the authority's own signature. So there is no second state to restore or to trust. The
catch-up tests assert that the first list after the loss of a disk has the same hash as the last one
before it, with one authority and with three.

**No timestamp in a descriptor.** With "the newest descriptor wins", a relay restored from a backup,
or one whose clock was ahead, cannot replace its own descriptor. The authority instead fetches the
descriptor in each reachability test, where TLS proves that it is current. That also removes
periodic publication.

**Handshake keys are derived, not stored.** The plan was random keys in a state file. A relay
restored from a backup would then fail every handshake until all clients had updated. Noise NK gets
forward secrecy from its ephemeral keys, and its first message has no payload, so the static key only
authenticates. Whoever has the identity key can publish any static key anyway. Deriving it from the
identity key and the week costs one thing: such a thief no longer has to publish.

**A family is a shared secret.** Mutual declarations grow with the square of a family, and reducing
them to an identifier at the authority would make records differ among authorities. A key derived
from a secret gives a 12-byte identifier that needs no other relay's descriptor.

**The family cap applies to the total after capping.** "10% of all claims" rises with the liar's own
claims. In the test, two families that claim `u64::MAX` among 100 honest relays get 10% each.

## Wrong guess

The default claim was the estimator's capacity, or 5 Mbit/s without one. But only a saturated uplink
has a measured capacity, so a full 10 Mbit/s relay outweighed an idle gigabit relay. Since 1fe4706 an
unsaturated relay claims twice its decayed peak rate. This was found by reading the estimator, and
its effect on load balance has not been measured.

## Checked on processes

At 1fe4706: three authorities, three relays (one dual-stack) and a client in one network namespace,
as a testing network. `curl` ran in a loop through the client for 8 to 15 s per case, and the relay
counts of the client and the guard were sampled after each request.

| Case | Requests, failed | Relay count |
|---|---|---|
| One authority killed | 65, 0 | always 3 |
| One authority also lists a 10 Gbit/s relay of its own | 70, 0 | always 3 |
| One authority paused | 92, 0 | always 3 |
| One authority restarted without its lists | 48, 0 | always 3 |
| One authority restarted with old lists | 48, 0 | always 3 |
| Every authority killed | 56, 0 | always 3 |

| Case | Time to the first successful request |
|---|---|
| Authorities start last | 3.4 s; 65 s with the periods of a public network |
| The only middle restarts from an old disk | under 0.1 s |
| The only middle restarts with an empty disk | 1.9 s |
| Client and guard restart with every authority down | 0.2 s |

Under `libfaketime`, a client 2 h behind or 25 h ahead logged its offset and stayed unready. One 3 h
ahead logged it and became ready. The weekly key rotation, the 24 h expiry and the weight ramp are
tested only with time as a parameter.
