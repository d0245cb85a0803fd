# Hop roles, and the side of a circuit's end

## Problem

Rules about hops compared position numbers: on 123 lines in 24 files, by a review's count. One number had several meanings. Position 2 was an exit or a detour, and position 3 an endpoint or an exit.
The client also used these numbers as roles, so its "position" of an exit behind a detour was 2 in some tables and 3 in others. A route was three relays and an optional detour.
And a circuit's end was the client exactly if it had dialled, so a node without a public port could not serve streams.

## Decision

- A *position* is only an index: of an onion layer, of a report's hop, and of the next hop to build. `HopRole` is what the hop does. The wire still has the position and the purpose, from which `hop.rs` derives the role.
  Sending the role itself would have made each old relay compute its successor's role, which it cannot do for a role that it does not know.
- `HopRole` has no order. `role < Exit` would be a position number again, and a vanguard or gateway has no place in such an order.
- A route is a list of relays with roles. The pool's events keep positions, since reports have only those, and the route converts them.
- The multiplexer knows whether it is the client. The channel's direction now decides only what belongs to a link: reports, activation, and which channel of a relay has the layer.
- `Circuit::become_far_end` adds the last layer with a hop's keys and changes the side in one command. Two separate commands would allow a client's key order at both ends, and so a reused nonce.

## What the conversion found

Four comparisons had taken the wrong meaning behind a detour. None was known to cause a failure.

| Rule | Before | Now |
|---|---|---|
| Admission at an exit behind a detour | An endpoint's share for unauthorized circuits | As at any exit |
| "A build has passed the refusing hop" | True once it had the detour | Once it has the exit |
| "A build is extending to the far end" | True while it extended to the detour | While it extends to the exit |
| A handshake clears the record of a full exit, and times the exit's step | The detour's did | The exit's does |

I expected the data path to need more work for a far end that has dialled. It needed none beyond the side: a relay can already join two inbound channels, and each keeps its own layer.
`a_stream_opens_and_moves_at_a_far_end_that_dialled_its_circuits` runs that, with a further layer from end to end. With the side taken from the direction again, the far end rejects the `Open`.
