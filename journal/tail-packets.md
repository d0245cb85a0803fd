# Tail packets on lossy links

## Problem

In a large network most links carry one circuit. A lost keystroke then has no later packet that would reveal the loss, and waits for TCP's timeout of over 200 ms,
or for a move to the standby. On `lossy-links`, a path of 106 ms, chat's p99 was 261 ms when the links between relays lost 0.5%.
We had [rejected](lossy-paths.md#stalls) a tail packet, but had measured on a shared link, where other chats' packets are the successors.

## The limit

Once over 1% of the exchanges lose a packet, the p99 includes a repair. Over TCP that takes the hop's round trip, 30 ms here, so no sender gets below 136 ms.
RACK waits another quarter of a round trip for reordering. Wi-Fi adds the rest of its burst of loss, 28 ms at the quantile that decides the p99, which gives about 170 ms.
Only redundancy avoids the repair, and one TCP connection delivers nothing behind a gap.

## Options

Each figure is the p99 of chat, then of typing, in ms. A row is one run in virtual time, with 746 and 1,108 exchanges.

| Option | Relays lose 0.5% | Wi-Fi loses 2% | Verdict |
|---|---|---|---|
| None | 261, 256 | 276, 273 (a prototype's figures) | |
| A copy on the standby circuit (a prototype's figures) | 116, 106 | 305, 303 | Rejected. It shows every keystroke to both guards, adds 33 to 76% of bytes, and Wi-Fi loses both copies |
| One packet 2 ms after the last low-rate write | 155, 148 | 250, 224 | A burst of loss takes that packet too |
| **The same, and up to three more while its ACK is overdue** | 150, 149 | 203, 187 | Chosen |
| That on every link, also before its first loss | 150, 147 | 189, 188 | At 0.1% loss, a prototype's extra packets raised the p99 from 113 to 140 |
| The second packet after half a round trip, so always | | 199, 199 | No gain |
| Up to six packets | | 189, 188 | Within the noise |
| The first packet after 8 ms | | 195, 179 | Within the noise, and 6 ms slower for a single loss |

The packet is the existing frame `AckRequest`, so older peers understand it, and its ACK is never delayed. That is what lets the sender test for an overdue ACK after 9/8 of a round trip,
where the kernel's own loss probe must allow 200 ms for a delayed one.

A link is lossy for 1,000 segments after a retransmission or an out-of-order arrival. A link with much traffic passes those quickly, and bulk cancels the timer.
The first version also sent tail packets on a congested line, which [then recovered more slowly](retry-budget.md), so a queue in the round trip now ends that state.
A worker arms at most 400 timers a second, so a busy relay whose links all lose packets spends about 0.4% of a core on them. That figure is calculated from 20 µs for a write.

## Where a keystroke's time goes

| In ms | Limit | Median | Slowest 1% | Those waited for |
|---|--:|--:|--:|---|
| `regions-real`, 4,751 keystrokes in three runs | Its own path: 276 to 296 at the median, up to 703 | 0.2 more | 7 to 11 more | We did not trace them |
| `lossy-links:relay-loss` | 106; 136 after a loss | 106 | 149 | The tail packet (2), its ACK and the retransmission (30), and RACK's timer for the rest |
| `lossy-links:wifi` | 106; about 170 after a loss | 106 | 173 | The end of the burst, the next tail packet, and then the same |

Without loss, the slowest keystrokes are those on the longest paths.

## Downloads on Wi-Fi

`lossy-download:wifi` carries 16.7 Mbit/s without loss. With 2% it had 7.5 to 13.2 in three runs before this change, and 11.2 to 15.6 in four after it. Most of the latter runs also lost a few packets in the emulation.
Tail packets do not apply to bulk, so we take the difference for noise. Traces show two causes of the gap:

- Two intervals in a row with a burst of loss look like [an overflow](congestion-control.md), and CUBIC then keeps 25 to 50 segments on a path of 50.
  Requiring four intervals gave 11.0 to 15.6 with a median of 14.3 instead of 12.0, but chat's p99 had a median of 239 ms instead of 216, and a short FIFO would overflow for twice as long. We left it.
- The client takes some stalls for a queue, and announces a lower rate for a second or two.
