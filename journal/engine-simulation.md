# Seeded tests of the engine

## Problem

The data path's faults need a coincidence: a move during an eviction, a second cell in the read that closes a circuit.
Tests on real sockets meet few of those, and cannot repeat one.

## Design

A case runs a client, two relays, an exit and an endpoint, with one to three workers each, over connections in memory.
Its input is a string of bytes that selects each action, so the same code serves seeds and the coverage-guided fuzzer.

| Choice | Reason |
|---|---|
| No model of TCP: bytes move when the case says so | Speed is measured on real kernels. A model would only be trusted wrongly |
| Edge-triggered events, and a worker that sleeps until its own timeout | A forgotten wake-up then shows as a stuck stream |
| A reset is reported once, and later reads return 0 | Linux does that, and it is how a false end of file arises |
| Real TLS, but fixed onion keys | The engine needs no plaintext mode, and the misbehaving peer can seal any cell |
| Each case has its own mixture of faults | With one mixture, frequent faults kept every transfer short |
| Sizes are uniform in their logarithm | 0, 1 and 2⁶⁴ are all likely |

After every event we assert the memory accounts, that no key dangles and that pending work is scheduled. After every round
in which bytes moved, no channel may hold credit that its neighbour has not granted. Applications verify each byte. At the end, every
stream without an excuse has completed, no request has reached two servers, and all tables and permits are empty.

## What it found

- A stream that was moved off a live circuit, and evicted before its new `Open` left, stayed attached at the far end for ever (4 of 6,000 seeds).
- Most early failures were the harness's own: it forgot that destination sockets reset on close (113 of 2,000), and started
  the exit together with the first request, which an exit rightly refuses to repeat (3 of 2,000).

## What it missed

A padding cell from a peer on the same host aborted a relay, and a run on real processes found it. Every simulated
connection had the same round trip and no address, so that branch never ran. A new kind of circuit update also made the
simulated client close its circuits early, and no case noticed. Each input that the engine branches on must vary here.
