# Teardown within 5 s by construction

## Problem

Two mechanisms ended a circuit, and their timeouts added up.

- A relay closes a link after 3 s, and sends `Destroy`. A further fault can hold that back.
- So it also sent a stall notice, and the circuit's end probed. But a receipt waits behind the circuit's cells, so any cell restarted the end's timeout.

Each repair had traded late teardowns for false ones: [F46](bugs/f46-late-teardowns.md), [stall notices](stall-notices.md), [late hosts](late-hosts.md#false-teardowns). Teardowns took up to 5.5 s, and 5.9 s by calculation.
Writing the timers down hop by hop showed that two faults suffice. The exit fails, the guard's queue keeps sending for 2.8 s, and then the guard fails: the client waits until 5.6 s.

The cause is that a notice is never withdrawn. Only a round trip could show a recovery, and a round trip is what queues and late hosts delay.

## Options

| Option | Verdict |
|---|---|
| Cells state when they were sent | Not built. Behind a queue of 10 s every cell is old, also after a harmless pause |
| A notice expires once the neighbour has outlived the time of its `Destroy` | Not built. It needs no new frame, but short faults can part the last cell from the `Destroy`, and a pause that begins in a window of 0.7 s tears slow transfers down |
| Pass `TimeoutWarning` on | Not built. It is no new signal, since a guard can already make the middle send one. But it leaves at 1.76 s, and with a third fault the sum is 6.5 s |
| A deadline beside the notices and their probes | Built first, as "Send circuits' ends a deadline when a link falls silent". No late teardown, but the probes' false ones remain: 2 of 3 runs of `delayed-client` |
| **A deadline instead of them** | Chosen |

A relay whose link is overdue sends each circuit's end the time at which to tear down, and withdraws it with the link's next input.

- **Nothing postpones it.** It bypasses the cells, and counts from the sender's previous heartbeat, which the receiver [dates](liveness.md). A frame that a cut has held for 2 s arrives 2 s shorter.
- **Each relay sends the earlier** of its neighbour's deadline and that of its own link to that neighbour. A relay that holds a deadline back is silent itself, so the next one sends its own.
- **The budget.** A relay can fail up to 0.85 s after its neighbour without having reported it, so a deadline is 3.75 s after the silence began. If two relays do that in turn, the third link's timeout ends at 4.7 s.
  The links' delays add to both a deadline and its withdrawal, so an end subtracts half its round trip, beyond 100 ms.
- **A link that delivers old input has no deadline**, because it stays open.
- **Old nodes** get a stall notice from the last new relay, and behave as before.

No P2 bound now rests on a client's own probe timeout. That is only a backstop against a circuit whose links all work, so it went from 2.8 or 3.8 s to 4.7 s.

**What no rule can bound.** Four nodes in turn, each within 0.85 s: the end then sees only its own link fall silent at 2.55 s, which a pause of 2 s and a heartbeat interval must outlast until 5.3 s.
End-to-end heartbeats would close that, for 205 Mbit/s at a relay with 25,000 circuits.

## Wrong guesses

- The withdrawal first waited for the link's next visit, up to 100 ms. A second pause in that time held it back, and an existing test tore down. It now leaves with the read.
- A client's link first got 4.7 s, since nothing can fail beyond it. But a one-way cut lets one more heartbeat through there, which makes 5.45 s.
- With 3.9 s, `fault-chain-one-way` took 4.72 s. That is within the budget, but left little for a late timer.

## Results

Virtual time. The runs of nine have three seeds on three kernels, and include the day's other changes.

| | Before | After |
|---|--:|--:|
| `delayed-client`: runs with a false teardown | 1 of 4 | 0 of 4 on those seeds, and 0 of 9 |
| `collapsed-middle`: the same | 8 of 9, on other seeds | 0 of 9 |
| `degraded-relay`: false teardowns in a run | 10 to 17, on other seeds | 4, 4 |
| `fault-behind-queue`: slowest teardown, s | Up to 4.74 | 3.9, 3.8 |
| `fault-random-moves`, 40 s: the same | 4.07, one run | 3.47 on that seed, and 3.80 |
| `fault-short-cuts`: added p99, ms | 5 to 6, three runs | 4, 6, 8 and 57 |

The random faults hit the late case too rarely to show a gain, so the engine's tests script it. We had expected the missing probes to help `fault-short-cuts`, but its old runs no longer missed P3 either.
With guards, middles, the exit or the client of 0.4.0 as real processes, three pauses each gave gaps of at most 0.4 s.

## Cost

A guard and an exit can signal with one deadline and its withdrawal per 0.85 s, against one notice per 3 s. One notice already sufficed to mark a circuit.
Beyond that rate a relay sends a withdrawal at once and the deadline later, so a flood can delay a teardown to the links' own timeouts, and cause none.

Chains of faults that the probes used to end after 3.7 s now take up to 4.6 s. Streams have moved long before either.
