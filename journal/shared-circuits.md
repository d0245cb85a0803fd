# Streams behind another stream's queue

## Problem

Relays cannot reorder a circuit's cells, and a young download queues 32 KiB or more at each hop. Most programs send no proxy credentials, so
their streams share a circuit. The [promise check](promise-check-failover.md) saw chats wait up to 6 s beside new downloads on cold 5 Mbit/s relays, and
11 s after a fault. A download left the circuit only after 3 s, and its stale cells stayed. `shared-cold-start.toml` reproduces this.

## Options

| Option | Verdict |
|---|---|
| An end-to-end window on shared circuits, sized by the delivered rate | Not built. The queue forms in the first round trip, before any rate is known: a 5 Mbit/s exit sends 80 kB in it, which is 2 s at a download's share. A smaller first flight would cost every page round trips on fast paths |
| Separate transfers sooner | Not built. Each object of a page would build a circuit, and still leave stale cells |
| Give the other streams the standby | Not built. It saves a build, but new circuits would then come from the relays' reserve for moves |
| **The transfers keep the circuit, and the other streams leave** | Chosen. They have almost nothing in flight, so nothing is resent |

While bulk shares a circuit, the client probes it at most every 200 ms. If a receipt is overdue, each stream without a backlog moves to another
circuit of the same kind, which new streams then prefer. They still take the congested one while no other exists, because relays may be full.

The client cannot see the far end's backlog, and after 200 ms a download has received no more than a chat. But a backlogged stream's data ends where its
cell does, and a finished message rarely does. That needs no protocol change. A stream that proves backlogged during the build stays.

## Result

The slowest exchange in ms, median (worst) of three seeds, in virtual time on Linux 6.12, with this change alone:

| Case | Chat | Push | New fetch |
|---|---|---|---|
| No fault, before | 1,268 (1,430) | 930 (967) | 1,955 (2,007) |
| After | 382 (386) | 58 (63) | 483 (515) |
| A guard is killed after 3 s, before | 2,890 (3,410) | 2,347 (5,386) | 2,248 (2,617) |
| After | 364 (508) | 55 (59) | 489 (492) |
| The same to an endpoint, before | 2,530 (2,692) | 1,091 (2,053) | 1,557 (3,819) |
| After | 470 (509) | 53 (72) | 579 (608) |

What remains is the probe timeout, one build and the move. `shared-credentials` and `browsers-8` did not change in two seeds. `page-load` took
1,279 and 1,331 ms against 1,261 in one run before.

## 500 downloads that start together

They fill four circuits. One cell for each takes 0.17 s at 50 Mbit/s, and the request a round trip of 0.1 s. Longest gap in ms, in virtual time on Linux 6.12, against a target of 1,000:

| The line of 50 Mbit/s is | `3a9a0cc3` | `71eb11aa` |
|---|---|---|
| Every relay's uplink (`shared-transfers:mass`) | 469, 530 | 440, 553 |
| The same, and the streams open just then | 1,023 | 533, 556 |
| The client's downlink, behind relays of 500 Mbit/s (`mass-client-line`) | **1,141** | **1,102, 1,115** |

In the last row, three quarters of the streams have their first byte after 0.4 s. The last ones are behind the others' first flights, which fast relays have taken at once. They count as blocked after 0.4 to 0.8 s.
Some then move to another of the four circuits, whose queue nobody has reported because all its streams are transfers, and only from there to a new one.

We let a blocked stream skip circuits with over 64 streams. That gave 993, 1,177 and 1,215 ms, so it was not kept.
What stands in the way is the size of those first flights: the exit had sent 18 to 29 kB of each late stream before the client received any of it.

### First cells first

The histories of one such run gave this timeline, in ms after the requests:

| Time | Event |
|--:|---|
| 100 to 250 | The requests reach the exit, spread by the client's uplink of 10 Mbit/s and its cold congestion window |
| 430 | The exit has sent up to 1,536 cells on a circuit, of which the client has about 256. Each hop grants three times what it has drained, so credit multiplies toward the exit |
| 300 to 700 | Both of the client's links nearly stop, probably after its FIFO has overflowed. The first second carries 19 Mbit/s |
| 400 to 580 | The streams without a byte count as blocked, and move |
| 800 to 1,080 | Their first bytes arrive, some after a second move |

So the exit's round robin was fair only among the streams whose requests it already had. Behind a slow exit the backlog stays there, which is why the first two rows above never missed.

| Option | Longest gap, three or four seeds | Goodput of the first 3 s, Mbit/s |
|---|---|---|
| Before | 1,078 to 1,354 | 28 to 32 |
| Smaller stream windows on a crowded circuit | Not built. They would have to be about 4 kB, and be chosen at the open | |
| An end-to-end window for a crowded circuit, opened by receipts | Not built. Receipts wait behind uploads, and every doubling costs a round trip | |
| Once 32 answers have started, each large one sends only its first cell, until half a round trip passes without another | 381 to 436 | 37 to 38 |
| The same, once 32 answers have exceeded 4 kB | 1,175 to 1,355 | 29 to 32 |
| The same as the first, but only on a circuit that is bulk | 381 to 489 | 37 to 39 |

The second variant was meant to spare a large message among many small ones. By the time it acted, too much had been sent. The circuit's class gives that protection without the delay.
In the traced run with the first variant, no sampled stream moved, which probably explains the goodput: before, 283 moves had repeated their queued bytes.

**Those seeds flattered the rule.** On new ones, four of seven runs missed, with up to 1,319 ms. In two traces, a circuit's requests had paused for longer than half a round trip, so the deferral ended before the last ones arrived.
**The pause may now last two round trips.** That gave 358 to 946 ms on nine seeds that include those seven, and 349 to 1,161 ms on six unseen ones, of which two missed. The median of all 15 is 515 ms.
The two misses were not traced. Their goodput was low, at 17 and 28 Mbit/s against about 34, so we suspect the overflow of the client's FIFO: each circuit ends its deferral alone, and its backlog can then stall the link of one that has not.

The rule acts only in the first 300 ms after half a second without a new answer. Without that bound, a client with 128 loops of requests would be deferred again and again.
It costs a page with over 32 simultaneous large answers two round trips, and at most 300 ms. That cost is calculated, not measured.
