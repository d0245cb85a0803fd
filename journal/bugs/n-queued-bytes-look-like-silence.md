# An exit took queued bytes for silence, and any queue for loss

**Found by** an independent model's test of [the fix of K3](k03-lasting-congestion.md), and by `unprivileged-exit:dip`. Without the privilege, a congested exit cut late replies, and a dip of its line left gaps of 2 to 15 s.

## Causes

We logged every turn, arrival and restoration while the line fell from 10 to 1 Mbit/s under 250 downloads.

1. **The measured delay was 0 to 14 ms while the FIFO held a second.** Servers' samples of over 0.5 s were discarded, and the link, whose segments were dropped, confirmed no delay.
   So an exit with the privilege restored 260 windows in 2.5 s. Flows also became idle and returned leases whose bytes were still queued.
2. **Restorations were deferred for up to 30 s behind any queue.** That is needed only if servers wait for retransmission timeouts.

A script lets 40 or 100 downloads end during a dip, and push 12 kB and close with unread input 1 or 3 s later. It logs each server's window and congestion window.
With a FIFO that dropped segments, every cut reply had a small congestion window, as over plain TCP. Only without drops did narrow windows cut any.

## Fix

- Timeouts for silence add the delay of the servers' own refills, and end once bytes that entered the queue later have arrived (`queue_delay.rs`).
- A restoration is deferred beyond that only after segments out of order: its own server's, or without the privilege any server's, beyond 15% of the rate.

| Step | `unprivileged-exit:dip`, longest gap |
|---|--:|
| Before (four runs) | 4.2 to 13.1 s |
| Late samples kept, and the deferral only after loss (other seeds) | 8.4, 12.8 s |
| And the servers' delay needs no link (other seeds) | 4.4 to 8.4 s |
| **And a server with a loss of its own waits** (the first row's seeds) | 1.2, 1.5, 1.7, 8.4 s |
| With the privilege, before and after | 1.2 to 6.8 s; 1.6 to 3.8 s |

The second row was worse because the restorations before the first visible loss were no longer deferred, and the delay still read 14 ms.
Twice the recent delay alone then cut 13 of 100 replies, since it outlasted the queue. One sample of bytes that were already under way ended the deferral early in the unit model, so each conclusion takes two.

| Cut replies in real time, single runs on a loaded host | Plain TCP | Before | After |
|---|--:|--:|--:|
| A dip to 1 Mbit/s with drops, 140 transfers | 38 of 40 | 40 | 33 |
| Two other programs' downloads, with drops | 39 of 40 | 39, 40 | 38 |
| A dip to 4 Mbit/s without drops, the reply 1 s later | 71 of 100 (its FIFO overflowed) | 6 and 17 of 100; 2 of 133 | 1 of 150 |
| Dips to 2.5 and 1.5 Mbit/s, likewise | | 9 of 245 | 7 of 287 |

The last row's remaining cuts came within 0.25 s plus the queue of the download's end.

**What remains.** At 1 Mbit/s one segment for each of 250 downloads takes 3 s, so no exit keeps P4 in that dip. Plain TCP paused for 28 s in the first row.

**Tests.** `servers_that_finish_together_on_a_congested_line_get_their_windows_back` was the expected failure. `bytes_that_wait_in_the_queue_of_a_slowed_line_are_no_silence` failed with an earlier version of the fix.

Cost: one `getsockopt` for each read during congestion. An exit with the privilege now also leaves a server that has just lost a segment its narrow window.
