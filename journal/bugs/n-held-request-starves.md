# A new stream's request waited 0.7 s at a saturated exit

**Found by** our own trace of `distant-links`, for [F53](f53-busy-and-random-networks.md).

**How it showed.** We let 60 chats start between 20 and 38 s into that scenario's load, and logged how long the exit held each first request. In 12 virtual runs on Linux 6.12, 13 of the 720 waited over 100 ms, in three runs, and two for the whole 700 ms.

**Cause.** A held request left only while the pacer's debt was under one burst, about 4 kB here. The input of links is charged to the same pacer, up to a debt of 50 ms, and turns keep 3 to 6% of the rate whatever the debt.
At both timeouts the debt was about 30 ms. We infer that the upload and those turns together kept it there. We had searched for a leak in the charges, but none is needed.

**Fix.** Requests keep 15% of the rate too. A single one thus leaves at once. In a surge the requests themselves cause the debt, so their spacing is the same as before.

| Same seeds | Before | After |
|---|--:|--:|
| First requests that waited over 100 ms | 13 | 0 |
| Over 50 ms | 20 | 3 |
| Longest wait, ms | 700 | 67 |

**Test.** `occasional_requests_are_not_held_while_links_fill_the_downlink` fails without that share.

**Cost.** The probes' added p99 exceeded 50 ms in 2 of 20 runs of `distant-links`, with 54 and 56 ms, and in none of 20 before. Its medians in the 12 runs above were 33 ms before and 37 after. That check was an expected failure already.
Eight runs each of `repeated-wake`, `staggered-wake` and `wake-all` at 4 and 10 Mbit/s were no worse.
