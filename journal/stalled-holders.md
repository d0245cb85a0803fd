# Memory that stalled streams hold

## Problem

35 uploads whose server stopped reading filled an exit's elastic memory, and another client's download fell
from 177 to 3 Mbit/s for good. A stream's window covers 1.5 s of its rate, up to 32 MiB. The rule that "a buffer
grows by at most a quarter of what is free" bounded each step, not the total, so a few streams could take everything.
Credit cannot be withdrawn, and nobody knows in advance which reader will stop.

## Options

`testing/memory_tests.rs` stalls uploads at an exit with 32 MiB and then times an 8 MiB download, which takes 0.31 s alone.
The runs are deterministic.

| Change | 35 stalled: download, s | Reset | 100 stalled: download, s | Reset |
|---|--:|---|--:|---|
| None | 27.8 | | 27.4 | |
| Windows follow the circuit's round trip, not 500 ms | 26.2 | | 24.2 | |
| Close the largest stalled holders above 80% of the elastic memory | 0.315 | some | 0.315 | some |
| A window is at most `free² / (16 x elastic)` | 0.315 | none | 0.315 | none |
| All three | 0.315 | none | 0.315 | some |

We expected the first change to be the main one, and dropped it: on a fast path a window outgrows a small limit either way.

The window limit is the dynamic threshold of shared-memory switches, squared. With a plain fraction, free memory falls
geometrically with the number of stalled streams; with the square it falls as `1 / (1 + n / 16)`. It costs a lone stream
half of its largest window at the default limit, 16 MiB in place of 32.

Eviction stays as the bound for what no window limit covers: thousands of initial windows, resend buffers that a client
never acknowledges, and queues behind a hop that grants no credit. A holder counts as stalled by the age of its oldest byte.
The time since its last progress, which the hard limit used before, is reset by a reader that takes a byte a second.

Not built: an exit could discard a stalled upload's bytes, which the client still has, and ask for them again. A move
resends from the offset that receipts have confirmed, so that needs a message that withdraws a confirmation.

Initial stream windows and kernel buffers have [since been counted](stream-memory.md), which also changed when a stream counts as stalled.
