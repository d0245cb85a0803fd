# Streams that had opened one by one delayed chat when they woke together

**Found** as the remainder of [repeated wake-ups](n-repeated-wake.md). It is reduced, and still open.

**Causes.** Each such stream has a window of 17 kB. Requests are spaced by their likely answers, which after chat is an eighth of a window.
And a line that has never been loaded let five requests pass at once, and enlarged each buffer for an unpaced second flight.

**Repair.** When requests with such windows suddenly exceed the downlink, each is charged its whole window, unless its stream's last answer was small. If the streams are over a second old, the line counts as loaded from that moment.

| `staggered-wake`, added p99 in ms | Linux 6.12 | 6.1 |
|---|---|---|
| Before | 386 (one run, with a longer phase) | Not run |
| The charge alone | 220 to 281 (9 runs) | Not run |
| Both rules | 25 to 77 (6 runs) | Not run |
| With [more first flights](n-silent-host-shrinks-windows.md), as kept | 21 to 158 (4 runs) | 105 to 126 (4 runs) |

**Open.** Linux 6.1 was not traced. Streams whose last answer was small are unchanged. Until their answers arrive they look like chats that wake together, and charging those 17 kB each would break P3 for the chats themselves.

**Test.** `unused_streams_build_no_queue_when_they_wake_together_after_small_answers` queued 386 ms without the repair.

**Cost.** Such requests leave 17 ms apart on an unmeasured line, even if their answers are small.

## Two attempts that moved the delay

On Linux 6.1, the slow exchanges fall in the first 130 ms of the wake-up. A surge shows only at its third request, so three first flights leave at once.

| Added p99 on 6.1, 20 seeds | Median, ms | Worst | Runs over 50 |
|---|--:|--:|--:|
| As kept | 50 | 69 | 9 |
| A: charge unused streams up to twice their window, as far as 0.5 s allow | 48 | 107 | 9 |
| B: treat every first request of a stream over a second old as part of a surge | 34 | 84 | 3 |
| Both | 22 | 31 | 0 |

Both together also passed 20 seeds on 6.12 and three runs in real time. But chats that start together on an idle exit then waited too: the idle p99 of `surge` rose from 115 ms to 121-171,
and that of `home-relay` from 85 to 93-178 (four runs each). And `wake-all:symmetric-4` broke P4 in 3 of 20 runs instead of 1. Such chats are more common than this wake-up, so we kept neither.
