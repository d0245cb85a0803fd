# A data path without I/O

## Problem

`Worker` had 31 fields and 133 methods in 19 `impl` blocks. Any method could remove any table entry,
read the clock, make a system call or post a closure to another thread. Two things followed.

- **Any client could abort a relay.** An `Open` with an impossible resume point removed its channel, and
  the loop over the rest of that batch of cells indexed it.
- **The logic could be tested only through sockets and threads.** The `data_path` fuzzer ran 120 to 150
  inputs a second, could not replay them, and flushed after every frame, so two cells never shared a read.
  Once it could withhold a flush, it found that abort in the old code after about 70,500 inputs, in ten minutes.

## Removal

| Option | For | Against |
|---|---|---|
| Audit each index after each call | No new concept | The next change needs the same audit |
| `get` everywhere, and no `Index` | Cannot panic | A branch at each of over a hundred uses, most of them impossible to test |
| Queue every close for the end of the event | Simple tables | A circuit that has violated the protocol keeps handling cells until then |
| **Close at once, remove between events** | `get` already misses the entry, and indexing cannot fail | A closed entry must be inert: a channel loses its role and queue, a stream its socket |

The last option removes the kind of fault. `Engine::finish_event` is the only code that removes a closed entry.

## Commands

A command to the own worker used to be a direct call, and one to another worker ran later. So one worker and
several ran different interleavings, and a teardown could recurse through both channels of a circuit. All
commands now pass through a queue. A command for a stream that is between workers used to be posted again until
the stream arrived; with one queue that would spin, so it waits at the destination.

Admission was a callback in the middle of frame parsing. It is now an effect, which the driver answers before
the iteration's first write, so a refusal still leaves in the same iteration. A refused request now
creates a channel for a moment. We noticed that this would have raised the link's limit on unread control
frames, which follows its peak channel count, and count only admitted channels.

## Sockets

`Arc<dyn SocketIo>` costs an indirect call beside each system call. A type parameter would have appeared in
nearly every struct of the crate. The clock is a parameter too. The write loop read it after each write, so
the driver now owns that loop and calls `write_next_socket(now)`.

## `slotmap`

Entries of 384 bytes, best of 15 runs on a busy machine:

| | Entries | `table.rs` | `slotmap` |
|---|--:|--:|--:|
| A dependent random lookup | 50,000 | 53 ns | 55 ns |
| | 500,000 | 381 ns | 319 ns |
| The longest step of the maintenance sweep | 50,000 | 0.02 ms | 0.17 ms |
| | 500,000 | 0.21 ms | 7.1 ms |

Lookups are equal. But `slotmap` cannot start an iteration in the middle, so a sweep must list all keys at once.
It also cannot return memory after a burst, or give a key before the insertion to a caller that
borrows other fields. We kept `table.rs`, which is a generation and a flag on top of `slab`.
