# Circuits without streams

## Problem

Relays counted a spare or idle circuit like one that carries a stream. After the crowd of `transient-faults` had left, its 40 clients kept 190 such circuits on two guards that admit 139 each,
and new users were refused until the end of the run, 25 s later. The same accounting limited the network: by calculation, a client holds two spares for each circuit in use, so the exits
of a network like Tor's were full at 710,000 clients, of whom most sent nothing.

A slot reserves the bandwidth that a circuit needs when it wakes. A circuit without streams cannot wake, so it needs the slot only from its next stream on.

## Options

| Option | Verdict |
|---|---|
| Close idle circuits sooner | Not built. It does nothing for spares, and a user who returns waits for a build |
| Build spares as standbys | Not built. Their first stream would count as a move, so a crowd's spares could fill the relays to 150%, and take the slots that a fault needs. At `max_circuits` the stream would open, and freeze after 16 KiB |
| Only exits count streams instead of circuits | Not built. It needs no frame and lifts the limit on clients, but the guards were the ones that refused |
| **Deactivate every circuit without streams, and admit its next stream like a new circuit** | Built |

The first half is the mechanism of [former primaries](former-primaries.md) without its condition: both ends see that a circuit has no streams, and the client tells the guard, which tells the middle.
A spare is thus built only where a new user has room, and counts as a tenth 1 to 4 s later.

The second half is the frame `Readmit`, which precedes the stream's request and costs no round trip. A guard or middle without room tears the circuit down, and the client continues as after a refusal.
An exit needs no frame: it sees the request, and rejects the stream. A momentary refusal does not apply, since it would cost the client a circuit for a condition that ends within a second.

Circuits of hidden services are left out. Their roles have own limits, and a service's end does not open the streams.

## A request with data

An independent test found a cost that we had missed. A request can carry data, and once that has left, the stream counts as possibly delivered. When a full middle then tore the spare down, the stream waited like one
that resumes: for 16 s in the test, and by reading for up to 15 minutes. The middle knows that it dropped the data, but a client that believed it would let any relay have a request executed twice.
Holding the data until the exit answers would cost every request on a spare a round trip. So the stream now has a refused request's deadline, and ends in a reset.

## Capacity

A client with one session holds a primary, a standby and two spares. That was 3.1 slots and is 1.3, and a tenth of the capacity is reserved for the fractions. In the admission test of an exit with 1,000 slots,
334 such clients fitted before, and 846 fit now. Scaled to the network's 2.2 million slots, that is 1.86 million clients.

Three million are then limited by the primaries themselves: each stream reserves 3,584 bytes/s of its exit, so 2.2 million streams fit, whatever the circuits count.
