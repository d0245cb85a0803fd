# Paused downloads stalled after they resumed (K4)

**Found by** an independent model's test of limits. 300 downloads started together at an exit with the privilege, and their readers paused.
Once they resumed on idle lines, up to four of ten stalled for up to 60 s.

## Cause

The advertised window overflowed the locked buffer, because its segments took more memory than Linux had assumed. `tcp_data_queue` drops the segment and retracts the window to zero.
The check for lost segments skipped a full buffer, since its next turn would open the window. A paused stream gets no turn, so the server's retransmission timeout doubled until it outlasted the pause.

## Fix

The drop raises a readiness event. If the buffer then exceeds its size and the socket's drop count has risen since the latest turn, the exit enlarges the buffer, announces that, and leaves it unlocked until the next turn.
Window probes count as drops too, hence the baseline at each turn.

A prototype compared the options:

| Variant | Rounds with stalls | `exit-downlink` with 2% reordering, added p99 |
|---|---|---|
| Unchanged | 2 of 2 | 24 ms |
| **Enlarge after a drop** | 0 of 8 | 20 ms |
| Always unlocked | 0 of 1 | 271 ms |
| Unlocked from half full | 0 of 1 | 195 ms |
| Unlocked while a backlog waits | 3 of 5 | 50 ms |

We changed three things in it:

- It applies without the privilege too, since such an exit now [locks its buffers during congestion](k03-lasting-congestion.md).
- The new window covers all of the retracted one, not just a quarter of the buffer.
- The buffer grows through `SO_RCVLOWAT`, which takes payload bytes. The regression test showed that a stale window ratio left the buffer smaller than its content, so the call is repeated until it has the intended size.

## Test

`a_segment_that_overflows_a_locked_buffer_is_accepted_without_a_read`. The case had a gap of 25.7 s before, and none in six rounds after.

## Cost

One `getsockopt` for each turn of a locked buffer. A paused stream that overflows keeps a larger buffer.
