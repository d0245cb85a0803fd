# Credit windows

## Problem

A window must be small for the thousands of slow circuits of a relay (it becomes a standing queue at the
bottleneck), and reach 2.5 MB within a few round trips for one download over a 100 Mbit/s, 200 ms hop.

## Options

| Option | Verdict (by reasoning; only the last was built) |
|---|---|
| A fixed window | 32 KiB gives 1.3 Mbit/s at 200 ms; 2.5 MB on 2,000 downloads is 5 GB |
| Double when the sender reports that it is blocked, halve when the queue stands | Needs a flag that the receiver must trust, and a threshold for "stands". While windows grow along a path, each hop's queue stands for one round trip of the *next* hop, so growth undoes itself |
| **Initial size plus 3 x the bytes drained in the last round trip** | One decayed counter. Grows fourfold per round trip, and shrinks with the drain rate without a rule for it |

The last also bounds memory by construction: the elastic part of all windows together is 3 x RTT x the
uplink rate, 38 MB at 1 Gbit/s and 100 ms. The same type serves stream windows, with a fixed round trip.

The initial 32 KiB follows from the grant threshold. Each grant is a write, so grants wait for 12 KiB; a
16 KiB burst with its overhead must still fit what remains.

## Handing credit back

We considered never returning credit and letting the reservation fade instead, which saves a frame type.
But then any number of idle circuits could hold megabytes that no memory backs. So an idle sender returns
credit after 2 s. A peer that does not would pin the budget and keep every other window at its initial
size, so the reservation also lapses after 10 s, and the memory limit is the backstop.

## Wrong guesses

- **The client acknowledged only what the application had read.** It looked symmetric with the exit, which
  acknowledges what the destination has. With `max_queue_memory = "32 MiB"`, fewer than 200 stopped readers
  then made an exit refuse all new streams: it kept a full window for each, which a resume never needs,
  because a resume starts from the *received* offset. The client now acknowledges on receipt; credit still
  follows the application.
- **Windows could grow to 3/4 of the memory limit.** Admission, which also counts per-circuit state, refuses
  from about 80%, so growth alone caused refusals. Growth now stops at half.
- **Streams on one circuit took turns cell by cell.** With 10,000 streams of 10 kB each, the client made one
  socket write per cell and spent ten times the usual CPU per byte. A turn now lasts about a millisecond.
