# F10: a reply was cut when its server closed with unread input

**Found by** an independent model's test: 1 to 5 of 120 replies of 60 kB were cut, and none over plain TCP. F57's one failure of
`reply_is_complete_although_the_server_leaves_part_of_the_request_unread` is probably the same.

Such a `close` makes the *server's* kernel discard what it has not sent. So the exit must take, at once, as much as a plain receiver would. Loopback had been cured
just before, by [leaving its window to the kernel](../server-windows.md#a-reply-before-a-reset). Comparing with plain TCP on other paths found three more causes.

| Server, reply | Plain TCP | Before | After |
|---|--:|--:|--:|
| Loopback, with an MTU of 65,536 and of 1,500; 60 kB | 2,000 of 2,000 | 2,000 | 2,000 |
| Behind a veth pair; 60 kB | 2,000 | 1,947 to 1,990 | 2,000 in five runs |
| 10 ms away; 12 kB | 2,000 | 100 of 100 | 2,000 |
| The same, beside 30 idle streams | 2,000 | 0 of 100 | 2,000 |
| 10 ms away; 60 kB | 14,480 bytes each | The same | Not run |

1. **Idle streams.** Their unused windows counted for ever, so new streams got 4,224 bytes. A new stream now gets 17 kB for as long as all windows together stay within the earlier bound.
2. **A late ACK.** A near server sends a whole window within one `write`, clocked by ACKs. A capture showed ACKs missing for 80 µs once the worker had woken, which is
   long enough for the `close`. We took the cause to be the socket's lock, which our system calls hold. We first suspected the buffer's size and its resizing at the first arrival; removing either or both changed nothing (8 to 13 lost).
   Without pacing, which makes fewer calls, 1 of 4,000 was lost. A paced socket with a round trip under 1 ms is now left alone for 1 ms after its first bytes.
3. **A guessed rate.** A new exit offered 17 kB until it had seen traffic. A single stream on an idle exit now gets 64 kB if the previous server was near.

## What failed

| Attempt | Longest gap, ms: `wake-all` at 10 and at 4 Mbit/s on Linux 6.1 (medians of 2 or 3 seeds) |
|---|---|
| Idle windows count for nothing; the first stream always gets 64 kB | 1,040 against 835; 1,418 against 1,183 |
| The bound of 1; the first stream always gets 64 kB | 960 against 913; 1,309 against 1,104 |

The rest is about what one unused 64 kB window takes on those lines, hence the condition in 3. A distant server cannot use it anyway.
The final version had 847 ms at 10 Mbit/s on 6.1 and 875 on 6.12 (two seeds each); 4 Mbit/s and `surge` were not rerun.

## Still open

When many streams open within a second on a slow or unmeasured line, or many are idle, windows of 4 kB or 1 kB remain. A later reply on a used connection gets its paced window, and
a new exit's first near server 17 kB. A first flight for all would take 3.6 s when 315 streams wake at 10 Mbit/s, which breaks P4, and Linux cannot widen a window for the request
that follows. The application gets a reset, never a clean end, and Finchway has accepted none of the missing bytes.

**Tests.** `idle_streams_leave_a_new_one_a_first_flight_within_the_same_total`, `a_single_stream_after_a_near_server_gets_the_ordinary_window` and
`only_the_first_burst_of_a_near_server_is_left_undisturbed` use the new functions, so they could not run before. `simultaneous_streams_on_a_slow_line_each_admit_a_first_flight` is expected to fail.

**Cost.** 1 ms on the first answer of a near server that is not on loopback.
