# Hidden services: circuits, gateways and sessions

## Problem

An endpoint needs a public port, and every client knows its address. That excluded SSH to a home machine and anonymous sites.
Tor's onion services solve this, but connect slowly and lose a stream when one of its six relays fails.
An earlier measurement of Tor 0.4.9.11, with a proxy that delayed each link by *d* = 50 ms, gave at best 90 *d* for a first answer from a new name, and 73 *d* from a known one.
Killing the rendezvous point ended the stream in three runs of three.

[Names, descriptors and stores](service-directory.md) have their own entry. The wire format is in `docs/protocol.md`.

## One gateway instead of an introduction and a rendezvous

Tor's service builds a circuit for each client after it has heard of that client. Here it builds them in advance, to the relay that the descriptor names, and that relay joins one to the client's.
A join is then one round trip over seven links. It carries the end-to-end handshake, and the request follows at once, so a first answer takes 14 + 14 = 28 *d*. A descriptor adds 8 + 8.

Tor considered this as proposal 142, and dropped it. The published relay carries the sessions, so it sees them with the service's name, and flooding it interrupts them.
No cheap repair exists. A second relay of the client's choice would fit the cells, and can be added as an extension. The threat model states the weakness instead.

## Measurements

All figures are from virtual time on Linux 6.12, with a debug build.

**First answers**, in *d*, on `service-first-answer.toml`: 16 relays and links of 50 ms, the same for both systems. Finchway and Tor 0.4.9.11 ran three seeds each.

| | Finchway: median, p99 | Tor: median, p99 |
|---|---|---|
| A new name (70 requests a run) | 44 in each run; 48 to 52 | 73 to 74; 93 to 101 |
| A known name, 65 s after the previous request (4 or 5 a run) | 28 in each run, on a new circuit | 28 to 32, on a circuit that it had kept open |
| A round trip on an open stream | 14; 14 | 14; 18 to 19 |

So a new name is 1.7 times as fast as with Tor, not twice. Tor was faster here than in the earlier measurement, probably because the harness turns off its learned build timeout.
The second row does not compare like with like: with an open circuit Finchway needs one round trip, 14 *d*, since it does not wait for the confirmation of the stream. Tor's 73 *d* without a circuit is the earlier figure.

A link between two relays that is not open yet adds 4 *d*. With one request every 12 s most links were cold, and the median for a new name was 44 *d* in one run and 48 in the other. In a large network that will be the usual case, for Tor too.
The first name after ten minutes without one has no spare circuit, which adds 12 *d* by count.

**Chat beside transfers**, on `service-saturated.toml`:

| Case | Added p99 | Excess p99 | Longest gap of a transfer |
|---|---|---|---|
| Twelve relays of 20 Mbit/s, three of them full | 10 and 11 ms | 13 and 14 ms | 0.29 s |
| Six relays of 10 Mbit/s, at 76 to 98% of their lines | 14 and 14 ms | 20 and 22 ms | 0.39 s |
| Twelve of 10 Mbit/s, and all streams of a client in one session | 12 and 13 ms | 19 and 20 ms | 0.27 s |

**Faults.** `service-faults.toml` kills, stops, pauses or cuts off one relay after another. In two runs of 120 s no stream failed, and no byte was wrong.
But recovery was slow in the first version: a message that a fault hit gained 0.24 s at the median and 2.4 s at p90, and the longest gap was 4.2 s.
A standby that was built during an outage had to use the surviving guard or group, and stayed there, so the next fault hit both circuits.
Two stalled circuits and two stalled builds also filled the lane until the teardowns. A lane now replaces such a standby, and races six circuits instead of four, after 0.5 s instead of 1 s.

I then ran that version on a lighter schedule, with faults 5 to 10 s apart, and all checks passed in three runs. That was a mistake: the first schedule, which the scenario has again, still failed.
One service had lost a guard for good and the other for 3 s. It came back only after 20 s, because half of its routes stayed unused, and both ends had backed off to several seconds.
Now one guard carries all four routes while the other is down, and the delay of builds doubles with every third failure. The two changes were measured only together.

| Version, on the first schedule | Longest gap of a transfer, by seed | Opens that failed |
|---|---|---|
| Standbys are replaced | 17.4, 3.3 and 4.0 s | 3, 0 and 0 |
| And the two changes above | 3.5, 8.2 and 8.2 s | 0, 0 and 1 |

No open stream was reset in any run, and every teardown took under 3 s. Each run draws its own relays, so equal seeds are not equal situations, and three runs do not show that the second version is better.
**The scenario still fails its bounds on recovery in two runs of three.** Relays that restart with empty disks leave it for good, so by the end a client can have one guard, and a service's four routes can share one of six middles.
The failed open and one gap of 8 s came after a guard had left, during cuts of another. The other gap lasted as long as a middle's cut; I did not check which routes had that middle.
The checker also reports 8 s for one fetch after a graceful stop, although that stream's history shows it finished within a second. That is unexplained.

An independent checker, with short faults of up to three relays or clients at once, saw no reset and no wrong byte, and gaps of up to 38 s, before the last two changes. It also found [a loss of data](bugs/n-abort-after-early-reply.md).

The first runs showed two flaws beside it. A gateway answered a silent service with a refusal, which is expected within 10 ms; it now closes the circuit.
And the history checker took a killed relay for the far end when that had not yet recorded its next channel, which would have excused the loss of its streams.

## Sessions outside the pool

| Option | Result |
|---|---|
| A third kind of far end in the pool | Not built. The pool's standbys and moves would have come for free. But its circuit breakers, path bias and liveness are shared by all paths, and a service chooses the relays that appear to fail. Each of their uses would have needed an exception, and one missed exception lets a web site steer or link other paths |
| **A task for each path and name, which shares only the guard links** | Failures stay in the session by construction. The cost is a second, much smaller implementation of primary, standby and racing builds (`session/lane.rs`), without detours, limits on moves or pacing for slow uplinks |

Own connections to the guards would have needed no change in the pool at all. They would have shown the local network who uses services, and added 4 *d* to the first request.

## Changes to the paper design

The design had one review on paper. These parts changed when it was built.

| On paper | Built | Reason |
|---|---|---|
| The service adds its end-to-end layer once `Accept` has been sealed | It adds the layer when the next cell arrives | The client's first cell can only follow `Accept`, so the order holds without a hook in the write path |
| One table of tokens for each service | One table. Each service combines tokens with its own secret by exclusive or | Every lookup, eviction and transfer between workers stays as it was. A client that does not know the secret cannot name another scope's stream |
| A listener is a kind of outer handshake | It is a purpose | Admission runs before the handshake is read, and must know that the circuit weighs a tenth. The vanguard sees the purpose, but would recognize eight idle circuits to one relay anyway |
| The purpose `service` at every hop | Ordinary purposes at guards and vanguards | A relay refuses an unknown purpose, so a client with an old guard could have reached no service |
| A join's refusal is inside the encrypted reply | An ordinary `Refused` | The third hop sees the teardown either way, and any relay can cause a failure. The gateway needs no second way to end a circuit |
| One refusal for a handle without a free circuit | A momentary one after a recent join, and otherwise `role` | A client could not tell a busy service from a stopped one, and would have waited 30 s for either |
| The inner request names its key, like every handshake | It has no key identifier | Those four bytes would have let two gateways of a private service recognize it |
| A gateway remembers 4,096 joins of a handle | 1,024, and the handle outlasts its circuits by a minute | The memory ended with the last listening circuit, which a burst of joins takes. And 32 KiB for a tenth of a slot was more than a whole circuit may hold |
| Spares at a third hop close after 60 s | After 15 minutes | Four spares would have drawn 40 third hops in their ten minutes, each a chance to learn a vanguard |
| Three third hops per path | Eight per ten minutes | A new name alone takes three: store, primary and standby. The fourth circuit could then use no spare, which costs 12 *d* |
| Failures replace only a few relays | The same, unless fewer than two are listed | Four vanguards that leave the network would have stopped the service for weeks |
| A revocation replaces the gateways | Also one that was made while the service was stopped | The saved gateways record the clients that may know them |
| One limit on circuits for a node | A part of it for each service, and at least 64 | Otherwise a flood of one service excludes the clients of the others |

Only an authorized client was to send a first message. Now every client does, because a standby has nothing else to send, and the service must know when to add its layer.

A request that a web page could have caused has a session of its own, without the client's key. It is therefore answered exactly as on a client without that key, and takes as long.

## A service's address changes

The service rebuilt its listening circuits within 0.2 s, but each gateway still held the eight dead ones until a guard's link timed out, and gave them out first.
It now gives out the newest, and at its limit closes the oldest instead of refusing a new one.

| `service-faults:address-change`, exchanges that a change hit, two seeds | Added median | p90 | Maximum |
|---|--:|--:|--:|
| Oldest first | 1,014, 1,458 ms | 2,768, 2,797 ms | 3,208, 3,345 ms |
| Newest first | 1 ms | 476 ms | 738, 2,122 ms |

The 2.1 s is probably a first join that reached a gateway before any new circuit had, and waited for its race after 2 s; we did not trace it.
The checker first reported teardowns of 10 s with both builds. It took a client's spare for broken although it was joined only after the change.

## What was left out

Several instances of one name, tickets, and proof of work. A flood of joins therefore still excludes a public service's new clients, though not its open streams or the node's other services.
A client does not pace its builds for services on a slow uplink. A killed host's streams wait for up to 15 minutes, since no relay can tell its end from an outage; they are reset as soon as it runs again.
