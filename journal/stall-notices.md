# Late and false teardowns

## Problem

Under random faults, teardowns took up to 6.7 s, and working circuits were torn down. The relays' histories and the code showed four causes, and a test reproduces each.

| Symptom | Cause | Change |
|---|---|---|
| Late | A middle passed only two notices in a circuit's life, and every hop dropped those beyond a rate. Earlier faults could use them up | Each hop sends one notice per 4 s, and defers the rest. An end with streams then probes three times, 2 s apart, which finds any fault that a deferred notice hides within 4.8 s |
| Late | The timeout grows with the round trip. Until a sample exists, that was the last handshake's, which a pause may have delayed | Only a measured round trip counts |
| Late | A far end ignored notices for a standby | It probes those too |
| False | After a notice, a sender's probe waited over 2.8 s behind its own cells, and the receiver had nothing to send | The relay also warns the end beyond the overdue link. A receiver of bulk then probes for 10 s, and any of its cells cancels the sender's teardown |

The lifetime limit was meant to stop a guard from signalling to an exit. It did not: a guard could already make the client probe every 3 s, and an exit could send a probe
as often. Notices now pass every 4 s at most, and probes every 2 s.

Keepalives from every receiver of bulk would also end the false teardowns. They would cost about 6% of a 10 Mbit/s relay with 200 downloads, and were not built.

## Cost

In `fault-random-moves`, a guard held 300 circuits for 56 flows, mostly idle ones and their standbys, and refused new ones. Only the latest two idle circuits now keep a standby, and
a circuit without streams gets one probe per notice.

Probing standbys exposed a loop. The far end has no round trip for one, so each receipt looked late and requested another probe, until the client closed the circuit for its
unrequested cells. `fault-short-cuts` caught that as a violation of P1.

## Result

Virtual time, with other changes of the daemon in between.

| | Before | After |
|---|---|---|
| `fault-short-cuts`, five equal seeds: false teardowns; moves per run | 6; 194 | 0; 150 |
| `fault-random-moves`: longest teardown, s | 5.5 and 6.7, in runs of 120 s | 3.1, 4.0 and 5.1, in runs of 60 s |
| Its false teardowns | 2 and 3 | 0, 2 and 0 |

**The added p99 of `fault-short-cuts` rose from 19 to 210 ms.** That figure omits the exchanges up to 500 ms after each stream's recovery. Over all exchanges, by half second after a cut, the median is equal
or lower, so is the p90 after the first second, and the p99 is up to 0.4 s higher. Neither probing only circuits with streams nor taking 16 KiB from the old circuit restored it. The cause is not known.

## What remains

Any cell restarts an end's timeout. Cells that a relay had queued keep arriving for seconds after their sender has failed, so a teardown can be late if further faults also swallow the relays' own.
A one-way cut in a chain still [costs one more heartbeat](failover.md#chains-of-faults).
