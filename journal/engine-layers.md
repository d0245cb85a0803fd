# Three layers in the engine

## The problem

`Engine` had 36 fields and 200 methods in 22 files, and every method could change every field. The files suggested layers, but the calls
went in circles: a link's close tore channels down, which detached streams, which scheduled channels, which asked the streams whether to wait.
A bandwidth controller, hidden services, datagrams and upgrades would all have edited the same type.

## The calls that went upward

We assigned each method to links, channels or streams, and listed the calls against that order. There were seven kinds.

| Upward call | Replacement |
|---|---|
| A closing link tears its channels down | `Links` returns their keys |
| A frame goes to its channel, and a cell to its streams | The engine decodes and dispatches. `handle_cells` returns whether the circuit ends here |
| A closing channel detaches its streams | `Forwarder` queues a `ClosedEnd`, which the engine passes on before it removes closed entries |
| New credit asks the streams whether a partly filled cell should wait | Two functions: `schedule_cells` for queued cells, `schedule_messages` for a circuit's end |
| A channel's turn mixes queued cells and cells from streams | A `Turn` passes through both layers. Queued cells always came first, so the order is the same |
| A stall notice or a new hop wakes the circuit's end | The engine calls both layers |
| Loops that finish an event after each step | The layer does one step, and the engine loops |

The rest was mechanical. A throwaway script moved each method, computed which lower layers it needs, and added those as parameters. It
could be rerun in seconds, so other changes to the old files did not have to wait for the split.

## Options

| Option | Result |
|---|---|
| Each layer owns the one below | Not built: `self.forwarder.links.context.now`, and no disjoint borrows |
| Traits for the upward calls | Not built: it keeps the cycles, and hides them |
| A queue of events for every call between layers | Not built: it adds a copy to each cell, and makes the order of effects hard to see |
| Lower layers as parameters | Chosen. The compiler enforces the direction. The cost is length: the engine's files grew by about a third, mostly in signatures and imports |

`Sessions` first needed `Links` as well, only to tear a circuit down for an invalid open, and five functions then had eight or nine parameters.
It now returns the error, or sends it as a command if the stream came from another worker.

## What behaves differently

- Streams are detached a little after their channel closes, so one may have closed or moved in between. The detachment skips those.
- A far end no longer reports a stream whose open was invalid to its control plane, which used to reject it at once.

The 400 seeded cases, which check the engine's invariants after every event, and the 7,328 orders of stream endings passed unchanged.
