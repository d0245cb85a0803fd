# One cell size or two

## Problem

Three tags take 9.4% of a 512-byte cell and 2.3% of a 2,048-byte one. But a keystroke costs a whole cell, and a
second size tells a relay a little more about the traffic.

## Measurement

Commit `dd8c120`, `FINCHWAY_PRIORITY_VARIANT=small-cells` or `large-cells`; one 20 s run each on 4 vCPUs, cubic.
Cells show bulk Mbit/s and the interactive added p99 in ms.

| Scenario | 512 only | 2,048 only | Both |
|---|---|---|---|
| `saturated-path` | 29.3, 54 (invalid: noisy machine, link 77% used) | 39.3, 41 | 41.9, 10 |
| `home-relay`, down + up | 5.8, 71 | 5.1, 6,813 | 6.3, 81 |
| `typing-1000` (typing p50) | not run | 30.0, 2,557 | 32.1, 75 |

Scaled to equal link use, the invalid run carries 37.3 Mbit/s: 11% less than with both sizes, and below 0.80 of the link.
`home-relay` agrees, at 9% less. (Its delays at that commit include a bug; see [destination-windows.md](destination-windows.md).)

## Decision

Both. Large cells alone turn a typing session into 820 kbit/s, which is not low-rate by any bound that a home relay
could honour. We expected them at least to win on goodput; they lose, because padded chat takes the room. Small cells
alone cost a tenth of the goodput and four times the per-cell work.

A slow circuit uses small cells even for a download, since one large cell a second is too coarse for the progress
promise. That held `typing-1000` to 32 Mbit/s where `saturated-path` carries 42, until [the bound was lowered](queue-model.md#misses-that-had-other-causes).

The first window of any transfer also uses small cells, because [a later hop may be crowded](random-networks.md).
