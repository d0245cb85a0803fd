# Link version 4

## Problem

Version 3 could not grow. The order of an enum's variants was its wire format, so two branches that each appended a frame gave both the same tag, and nothing failed to compile.
An unknown refusal reason or purpose was a malformed frame, which closes a link with all its circuits. A handshake had at most 128 bytes.
Handshakes had room for extensions but defined none, and links had no negotiation. Each release so far had therefore needed all nodes to upgrade at once.

Version 4 has to be the last such upgrade, so the test of each decision was whether the planned features fit without another.

## Decisions

### Explicit tags

| Option | Result |
|---|---|
| Rust discriminants with serde's derive | serde encodes the index of a variant and ignores its discriminant |
| An encoder and a decoder by hand for each enum | Every field is written three times |
| Protocol Buffers or CBOR | Unknown fields are skipped silently, which gives an exit free bytes with which to mark a circuit, and each cell pays for field numbers |
| **A macro that takes `Variant { .. } = tag`** | One definition. A repeated tag is an unreachable pattern, and does not compile |

Integers and structs keep postcard's encoding, and the frames of version 3 keep their tags, so the bytes of a cell frame did not change.
The reasons keep their serde derives and the order of their variants, because history files store their names, and a testing network's records their indexes. The wire no longer uses either.

### Unknown frames stay fatal

A length on every frame would let a node skip unknown ones. But a skipped frame is a feature that silently does not work, and a skipped message is a side channel.
Negotiation makes both unnecessary. Reasons and purposes are different: a relay passes them on between two parties that have negotiated nothing with it.

### A class in each code

An old client must react sensibly to a new reason. An odd refusal code is momentary. Ranges would have been plainer, but a refusal in a TLS alert has only 32 values, and parity shares those between the classes.
Reset codes have three ranges, and an unknown one counts as the first of its range. That needed no change in any user of `ResetReason`.
Refusals and purposes keep their unknown code instead, so that an old middle does not hide a new exit's reason from a new client.

### `Hello`, not ALPN

ALPN selects one name, not a set, and its list is in the clear. A `Hello` that is answered would cost a round trip or a race.
So both sides announce their lists independently. `Hello` precedes `Created`, so every frame of an established circuit can rely on it.

My first version queued `Hello` as a deferred frame, for 200 ms. That kept an idle relay at its fast tick for those 200 ms, and moved the phase of its heartbeats.
It also showed that `idle_client_wakes_only_for_the_heartbeats_of_its_two_guards` holds only while both simulated guards are in phase: 106 wake-ups in 20 s, against its limit of 60.
Now the frame waits for the link's first write or its next timer, and needs no packet of its own on a link that gets a circuit in that time.

### Two existing features became the first extensions

Negotiation that nothing uses would first run on the day when it matters. `Surplus` and the far end's move requests are optimizations with one sending site each, so they are extensions 1 and 2.
The data path's settings hold the supported set, and tests start ordinary nodes with an empty one.

### Six layers

Every relay checks the length of a report, which is one tag for each possible hop. So the hop limit is the one number that no extension can raise.
The planned hidden services need four layers on each side of their gateway. Six leave room for two more relays, and make a report 97 bytes instead of 65. Eight would have doubled the bytes of a mass teardown.

### Large handshakes must not close links

A link closes when its unsent control frames exceed 32 KiB plus a few hundred bytes per circuit, since its peer is then not reading. With handshakes of 1,400 bytes, about 30 requests in one iteration pass that limit,
so any client could have closed a link between two relays. I found this by reading, before it was built. `Create` frames now have their own limit, and an excess refuses the circuit with `handshake_backlog`.

Two more places assumed small handshakes: control messages were always sent in a small cell, and the client took a large cell without data for a mark.

## How the planned features fit

| Feature | Mechanism |
|---|---|
| Hidden services | A purpose, a handshake type and capabilities. Guards and vanguards pass both on unread. Their messages and the descriptor target are circuit extensions |
| Datagrams | A circuit extension with a new kind of target, and a field in the record |
| Announced heartbeat intervals | A link extension with a new frame. Without it, the fast interval applies |
| Demotion of a primary | A link extension. A guard passes the frame on only if its next link has it too |
| Capacity tests | A handshake type and a capability |
| Padding on request, and a bridge's delivery counts | Link extensions. `Hello` is sent even on a link without circuits, and its parameters can say that a link is indirect |
| ML-KEM-768 | A circuit extension whose parameters are the key (1,184 bytes) and the ciphertext (1,088). As an extension it cannot be stripped. As a handshake type, a forged refusal could cause a fallback |
| More initial credit on a hop | Nothing: the receiver may send `Credit` at once |
| New reasons | A free code of the right class |

What cannot change: the two cell sizes, the layers' overhead of 16 bytes, the hop limit, and the handshake limit, because old relays check them.

## Checks

The vectors of the handshake request, the cells and the report were computed from the specification with OpenSSL, not with this code.
The tests of a node without extensions, of large handshakes and of an unknown purpose each failed when the rule that they cover was removed.
The first test of a large reply did not: the client reports the reply before its filter closes the circuit. It now checks the teardown's reason too.

A network of six relays was started with 0.3.0, stopped, and restarted with version 4 on the same data directories, except for one guard. A download succeeded before the authority was up, and six times afterwards.
The client kept both guards. It and the upgraded guard, which an old client had dialled, logged the mismatch, and the old guard logged the authority's request to upgrade.
