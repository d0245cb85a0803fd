# Parallel short requests to a service saturated the client

**Found by** an independent model's test of limits. 200 jobs with equal credentials kept fetching 1 kB. Some requests took 5 to 9 s, and the client listed 2,000 streams.

**Cause.** A session visits all of its streams after each batch of events. The batches had one event each, because Tokio runs a task that has just been woken ahead of the other ready ones.
So each event cost a pass over all streams, the streams' own tasks fell behind, finished streams stayed in the session, and the passes grew. While the client listed 1,500 to 2,200 streams, its data path had 190.

The test's report proposed to update only changed streams, and to let new ones borrow circuits. We first guessed that the extra streams were waiting for final receipts; they had not even seen their own `Opened`.

**Fix.** The session yields once before a pass, and then takes every waiting event.

| Build | Requests a second | Over 5 s | Maximum |
|---|--:|--:|--:|
| 0.4.0 | 1,503 | 63 of 45,099 | 6.9 s |
| Just before the fix | 604 | 372 of 18,121 | 7.5 s |
| With the fix | 2,361 | 0 of 70,837 | 0.3 s |

One run each, on four cores that other runs shared, so the rates are not comparable in detail.

**Test.** None in the suite, since only time shows the bug.
