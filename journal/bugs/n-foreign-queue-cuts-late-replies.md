# Another program's queue made an exit without the privilege cut late replies

**Found by** an independent model's test of [the fix of K3](k03-lasting-congestion.md). Another program on the exit's host filled the downlink of 10 Mbit/s. Servers sent 150 kB, waited 5 s, sent 12 kB and closed with unread input.
9 of 104 replies were cut, against 2 of 50 in 0.4.0.

## Cause

K3's fix locked buffers and deferred restorations after any queue of 50 ms. We had blamed only the deferral. But with each server's window and congestion window logged, 2 of 16 cut replies had a narrow window.
The exit's kernel had dropped 8 to 24 segments in each run of 30 (`TCPRcvQDrop`), and none in 0.4.0: a locked buffer overflows. That left servers small congestion windows.

## Fix

A queue counts as congestion only if the exit's own servers could sustain it. Restorations during congestion may take 15% of the recent peak rate, since any queue lowers the budget's rate.

| A queue counts if | Behind the other program | `unprivileged-exit:dip`, longest gap (newest kernel, three seeds) |
|---|---|--:|
| Always, as before | Locked nearly throughout | 1.0, 1.9 and 17 s |
| Input without a lease exceeds a quarter of the budget's rate | The same, because that rate fell from 1,000 to 50 kB/s | Not run |
| It exceeds half of the recent peak rate | No drop at the exit | 17 to 20 s |
| **That, or the restored windows of all transfers would take 2 s of the peak rate** | No drop at the exit in two of four runs | 1.7 to 5.0 s |

The third row fails because the windows open during the dip, when the line carries too little to show them.

In the fourth row, downloads piled up while the peak rate decayed within 10 s. It now decays in 30 s, and the windows must take 3 s.

| Real time, three networks at once on three cores | 0.4.0 | Before | After |
|---|--:|--:|--:|
| Replies cut | 5 of 120 | 8 of 120 | 4 of 120 |
| Runs in which the exit dropped segments | None | All | None |

Those counts are too small to differ. No reply in them had a narrow window: the remaining ones lose a segment in the full FIFO, or follow such a loss with a small congestion window.

## What remains

With over about 60 transfers for each 10 Mbit/s, a queue still locks buffers and defers the restorations beyond that 15%. Without both, such an exit stays congested for minutes.

## Tests

`another_programs_queue_neither_locks_buffers_nor_defers_restorations`, and `input_without_a_lease_that_fills_the_line_locks_buffers` for the second condition.
The deferral [now takes lost segments](n-queued-bytes-look-like-silence.md).

Cost: none that three seeds can show. The longest gap of `unprivileged-exit:dip` was 1.7 to 5.0 s with the fourth row, against 1.0 to 17 s; it was not measured again with the final constants.
