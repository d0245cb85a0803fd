# Idle circuits

**The product does not have this.** It saved 39% of an idle client's packets, but a chain of faults could then delay the teardown of a standby beyond 5 s. Commit `bb21119` has it complete, with its tests.

## Problem

Every link with a circuit carried a heartbeat every 0.4 s in each direction, and an ACK for each: 8 to 10 packets a second. Three of a client's four circuits are spares and standbys.
By a prototype's model of a million clients, that took 11.5% of a 10 Mbit/s middle's line, and 16% of such an exit's.

Those circuits also amplified congestion. One lost heartbeat sent a stall notice along every circuit of its link, and both ends probed three times: about 7 kB on the guard's line for each circuit.
In `shared-line:no-fault`, one burst of chat started that loop in two of six runs.

## How slow P2 allows

With a longest gap *I* between heartbeats, tolerating a pause of 2 s takes a timeout of *I* + 2.3 s.

| Faults that must end in a teardown within 5 s | Longest *I*, by calculation |
|---|--:|
| Three relays in turn, one by a one-way cut | 0.5 s |
| Two relays in turn | 1.1 s |
| One relay | 2.3 s |

So the full guarantee allows no saving. That for two relays would save 30% of the client's packets, and leave the middle above at over 6%.
We built the last row for circuits without streams, with *I* = 2.05 s, and kept the first for the others. No application waits for the teardown of a standby, and a stream that moves to one times it with its own probes.
But P2 covers every circuit, and 0.3.0 tests that with `far_end_tears_a_standby_down_within_five_seconds_of_a_chain_of_pauses`. P2 ranks above packets, so we removed the feature.

By calculation, two other mechanisms would not keep the bound either. Neither was built:

- **Each heartbeat states the silence that its sender has seen upstream.** That age is up to *I* even without a fault, so tolerating a pause still takes 2 *I* + 2.3 s for two relays, and *I* more for each further one.
- **A small frame goes from end to end and back every 2 s, and each end has a deadline.** A chain of pauses ends in time. But after a one-way cut the far end still gets one more frame, and so waits 6.4 s if another fault swallows the client's teardown.
  Two pauses of 2 s in a row would also tear the circuit down.

## Who knows that a circuit has no streams

| Option | Verdict |
|---|---|
| Reuse the admission's standby state | Not built. `Activate` comes after 1 to 2 s and stops at the middle, so the link from a middle to an exit before an endpoint would never know |
| Each end asks for fast heartbeats on its own link | Not built. The inner links of circuits to endpoints and hidden services have no end |
| Relays infer it from silence | Not built. An open SSH session is silent too |
| **The builder declares it with `Idle`, and any cell revokes it** | Built |

Revocation needs no frame, so a move restores the fast heartbeats as its first cell passes each hop. Every race errs toward fast: a frame that overtakes cells is revoked by them.
The frame crosses the middle, so a guard could signal to an exit with it. Each relay therefore passes it on only after 3 s without a cell, which is less than stall notices allow.

An announced interval covers one heartbeat, so the two ends share no state that could diverge. A node that sends a cell at time *t* expects an answer by *t* + 2.75 s, even if its peer had announced a later heartbeat.

## Results

A client with one open session, on loopback, over 30 s in both directions:

| Packets a second | The session's link | The other guard's | Total |
|---|--:|--:|--:|
| Before | 8.6 to 10.3 | 8.6 to 10.3 | 18.9 |
| With idle circuits | 9.5 | 2.1 | 11.5 |

`shared-line` in virtual time on Linux 6.12. The figure is the time from the end of the fault until chat's p99 stays within 50 ms of its idle value, and runs ended 25 s after the fault.

| Variant | Recovery, s |
|---|---|
| Before, with the first [backoff](retry-budget.md) | 12.2, 13.0 |
| Slow heartbeats, and no notices on idle circuits | 11.0, 10.1, 20.7 |
| That, with the second backoff and 5 s of memory for a late answer | 20.7, 22.5, and never in two runs |
| Also no probes on a circuit that has had no streams for 5 s | 19.1, 16.9, never |
| That, with 12 s of memory | 13.1, 11.3, 17.3 |
| Also no notice back over the silent link, except for bulk | 11.5, 8.7, 9.6, 10.9, 12.5, and 24.0 |
| **The product: the second backoff with 12 s, and only that last change** | 12.3, 12.4, 20.7 |

- **A standby that is probed is not idle.** I had expected the relays' rule to suffice. But a new standby got a notice within its first seconds, its probes kept it busy, and so it got the next notice.
  The ends then ignored such notices, which also removed the rules by which a far end probed a spare.
- Only a receiver of bulk needs the notice that travels back over the silent link. For chat it doubled the probes. The product keeps that change.
- In the run of 24.0 s, the drops had ended after 14 s. Then the uplink alone filled again for 2 s, which we did not trace.

With idle circuits, the other cases of `shared-line` recovered in 9.2 s (four times the size), 9.6 s (loss), 16.5 s (delay) and 3.9 s (3 Mbit/s), in one run each.
`no-fault` did not collapse in three runs, which is too few to tell. A single relay's failure cost the same: `failover` added 241 and 242 ms at p99 in its first 24 s. The slowest teardown took 3.5 s in `fault-chain`, and 3.7 s in `fault-chain-one-way`.

## Not built

These two would save packets also on links with streams. The first was [built later](heartbeats.md).

- Answering a heartbeat at once would save one of four packets on a link with streams, since the ACK would share the answer. It needs one end to follow the other's phase.
- A client's own heartbeats could always be slow, if only the failures of relays had to keep the bound in a chain. By calculation that saves 40% of its packets. The guard would measure its downlink less often.
