# Downloads with equal credentials stalled for 43 s, and opens timed out

**Found by** an independent model's test. One client opened a download every 0.1 s, 100 in all, behind two guards of 2 Mbit/s. Gaps reached 35 to 43 s, and up to 14 opens failed.
With separate credentials the longest gap was 0.6 s. **Mostly fixed:** no open fails, but gaps can exceed 1 s.

**Causes.** Each circuit holds about 100 kB, which is 25 s at the progress floor. The independent model suspected that new streams stay behind such a queue. A trace of every attachment showed the opposite.

| Cause | Seen as | Fix | Longest gap after it, five runs in virtual time |
|---|---|---|---|
| A circuit counts as congested for 4 s. With over 20 such circuits, the first mark had expired when a blocked stream had tried the last | One stream moved over 100 times in 22 s without a byte | A stream that is blocked twice within 2 s gets a new circuit | 16 s |
| The exit reads young downloads first, so a queue can hold nothing of an older one. That one counted as backlogged, and stayed | Its circuit delivered other streams' cells | A transfer that is missing from 300 ms of its circuit's bulk is blocked too | 3.6 s |
| The last stream of a circuit owns it, and never left, although the queue was that of departed streams | 4 kB every 3 s | It leaves any circuit that has had another stream | 1.8 s |

In the independent script, in real time, [shares of each cell](n-shared-uploads.md) alone gave a longest gap of 20 s. With these fixes it was 1.4 s, two gaps exceeded 1 s, and the slowest open took 0.8 s. Each figure is one run.
The client also counted one `probe_timeout` in the last, which we did not examine.

Another independent model's test found stalls of up to 20 s among requests of 30 kB, six to a credential, which shares alone had not cured. With these fixes, 4 of its 372 requests had a gap over 1 s, and the longest was 1.1 s, in one run.

**What remains.** A stream can need three or four moves, which takes up to 1.2 s. One that takes 4 KiB from its old circuit waits while the new one repeats them at the floor's rate.
The root is the first flight of each circuit, which is far too large for a crowded relay. We did not change hop windows.

**Tests.** `stream_that_is_blocked_twice_gets_a_new_circuit` and `a_download_leaves_a_queue_that_holds_none_of_its_data`, each seen to fail without its fix. The third fix has none of its own.

**Cost.** More circuits for streams that start beside transfers. An idle connection that once downloaded now also leaves a congested circuit.

## Another attempt

We traced the longest gap of 24 runs of `shared-transfers:downloads:slow-downlink`, half of them staggered. There is no single cause. A gap adds up from:

- 0.3 to 0.8 s until the stream counts as blocked;
- 0.2 to 0.4 s on an existing circuit that proves congested too;
- up to 0.6 s for a build, while the first flights fill the downlink's FIFO.

In several gaps the old circuit delivered 43 bytes, which the client discarded. So a departed stream took up to 86 bytes from it, and one that had been blocked within 15 s avoided circuits with other streams.
8 of 32 runs had a gap over 1 s, against 7 of 32, so we kept neither. The request window did not change it either: 4 of 20 runs, against 5 of 20.
