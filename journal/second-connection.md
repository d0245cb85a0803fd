# One connection per link, or a second for interactive cells

TCP delivers in order, so a packet that a download loses holds back every chat on the same link for a round trip. A second
connection avoids that. Commit `74f2a43` builds it, and `04c6e43` removes it.

## What was built

- Whoever opens a link opens a second TLS connection, and names the first in a `Pair` frame. The acceptor passes the
  connection to the worker that owns that link. Each has its own heartbeats, and the failure of either closes both.
- A circuit's flow moves to the connection of its present class. Control frames stay on the first.
- Cells must stay in order across a move. A barrier would stop the circuit for a round trip at each change of class.
  Instead the sender states the next cell's index, and the receiver holds early cells, within the circuit's credit.

The history checker found one ordering bug: building a cell could move its flow in the middle of a write. After the fix it
passed in all five runs, one of which had 0.5% loss, responses of 1-40 kB and 40 flows of short transfers.

## Measurements

Loaded round trip of chat, p50 / p99 in ms; about 68 when idle. 35 s a run, both designs at once on 4 shared vCPUs. Bulk
goodput differed by under 2%. Where there are two runs, the first predates the ordering fix.

| `saturated-path` with | One connection | Two |
|---|---|---|
| No loss | 71 / 81 | 71 / 81 |
| 0.05% loss at each relay | 72 / 100, 73 / 104 | 73 / 98, 73 / 97 |
| 0.5% loss (`lossy-path`) | 90 / 146, 95 / 169 | 76 / 136, 76 / 141 |
| No loss, eight flows with a 16 kB response every 2-3 s | 82 / 92, 82 / 94 | 89 / 110, 90 / 103 |

Under loss the median improves, but the tail little, since an exchange still loses packets of its own: with no bulk at all,
p99 is 127. Bursts get slower, as expected when the second connection restarts slow start after each pause while bulk keeps
a shared window open.

The cost of twice the connections, from `busy-quiet` with twice the links (its emulated peers do not pair):

| Connections | Cores | RSS, MiB | Heartbeats a second |
|---|---|---|---|
| 3,500 | 0.068 | 99 | 2,614 |
| 7,000 | 0.119 | 122 | 5,233 |

By extrapolation, 7,000 links would need 14,000 descriptors and 0.22 core, against a target of 0.15.

## Decision

One connection. The second gains nothing on a clean path, and an observer of it would see keystroke timing without the bulk
that hides it, and which links carry interactive traffic at all.

Opening it only on lossy links would avoid most of the cost. We did not: anyone who can drop a few packets could then make
a link separate its interactive traffic.
