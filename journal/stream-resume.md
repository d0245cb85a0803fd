# Exactly once across circuits

## Problem

A stream must continue on a new circuit with no byte lost or repeated, and no request may reach its
destination twice, whichever message was the last to get through. The cases below were found by walking
through each message's loss before writing the code, except where a measurement or review is named.

## Where to resume

Resending from the last acknowledged offset needs no exchange, but acknowledgements are lazy, so it resends
up to seconds of data over a path that has just shown itself to be in trouble. Instead each end states the
offset it has *received*. The client's travels in `Open`, so a download restarts without delay; an upload
waits one round trip for `Opened`. That wait also lets a stream change worker with no cells chasing it.

## The cases that needed a rule

| Case | Rule |
|---|---|
| A paused relay wakes and delivers old cells | The far end has unbound the old circuit's stream identifier; an old `Open` has a lower epoch |
| `Opened` is lost | The client repeats `Open` with its target, and the token finds the stream |
| The stream has ended by then | Closed tokens are remembered for 120 s |
| The exit has restarted by then, after optimistic data | `Open` states the data's age. An exit that is younger does not connect |
| The last acknowledgement is lost | The remembered token answers `completed`, which is a clean close |
| An unopened stream tries another exit | New token, or the first exit could take the stream over at the second |
| A daemon is killed | Stream sockets have `SO_LINGER` 0 from the start, so the kernel sends RST and not FIN |
| A write consumes `ECONNRESET`, and the next read returns 0 | That end of file is false. It is real only after `EPIPE`, which Linux reports when the FIN came first |

For the restarted exit, the simple rule was "never repeat an open that carried data". It turns every fault
during an open into a visible failure. An instance identifier in the handshake would also work; the age
needs no extra field there, and it later solved a second problem too.

## What failed

The table of closed tokens must be bounded, and forgetting a token early could run a request twice. The first
version refused new streams while the table was full. A review showed that one client could then block an exit
for two minutes with 50,000 short streams. Now the oldest token is forgotten, and the exit behaves as if it had
restarted when that token closed: only opens older than that are rejected.

Resetting as soon as a socket fails would drop the end of a complete response whenever a late byte from the client
(a TLS `close_notify`, say) hits the closed server. So data read before a failure is passed on first.

Acknowledging on receipt (see [credit.md](credit.md)) opened a hole that the independent check found: an application
that had not yet read a 150 kB response got 29 kB and a reset when the exit was killed, although the client had
acknowledged all of it. The client now delivers everything that it holds before any reset, however long the application
takes. The one exception is an application that is blocked in a write and does not read; it would hang for ever.

[Latency after a fault](latency-after-faults.md) covers the backlog that a resumed stream brings with it.

## Version 2

A request ran twice after a suspend of 195 s, because the data's age came from a clock that had stopped, and also when a relay withheld an `Open`
for longer than the exit remembered tokens. `Open` now states when the data was first sent relative to the circuit's handshake. The far end adds that to
its own, earlier, time of the handshake, so the result errs toward old. It refuses an open of over 100 s; the other 20 s cover clock drift.

Credit as an absolute offset made returning it a race with a grant in flight. `ReturnCredit` therefore names the limit that it lowers, and is ignored otherwise.
A field for a pending reset in `Open` proved needless, since a `Reset` fits the same cell.
