# UDP flows were outside the memory limit

**Found by** an independent model's test of the recorded bugs (J34). An exit with `max_queue_memory = "16 MiB"` and 1,000 overloaded flows was paused for 1.5 s. It had 66 MiB resident and 113 MiB in sockets.

**Cause.** Each flow had a socket buffer of 128 KiB, a pipe of twice 64 KiB and two queues of 16 KiB. None was charged, and the number of flows was a constant.

**Fix.** The pipe is [gone](k05-datagrams-bypass-scheduler.md). The other buffers are part of the stream's charge, at their full size. They follow the rule of base windows: 256 KiB while memory is ample or the flow has proved its rate, and otherwise 16 KiB.
The minimums may take a quarter of the limit, which bounds the number of flows.

Only limiting the number, at the old size, would have left that exit 25 flows. Only shrinking the buffers by a fixed share would have cost a lone fast flow its bursts.

**A regression of the first version**, which had 160 KiB. The pipe had also held a server's burst until the worker took it. Of 30 bursts a second with 40 datagrams each, 70 to 85% arrived, against 93 to 99% before (three alternating runs).
The flow's output now has that room, and 98 to 99% arrive. `a_burst_within_the_window_and_the_buffer_limit_waits_for_a_late_reader` shows it.

**Result.** 25 MiB resident and under 1 MiB in sockets, at the samples' peak.

**Test.** `flows_and_their_buffers_are_charged_to_max_queue_memory` fails without the fix.

**Cost and limits.** An exit needs 80 MiB for 1,024 flows; with 16 MiB it has 204. Linux lets one datagram exceed a socket's buffer, so while the process is paused, each flow can hold one oversized datagram beyond its charge.
A socket filter could drop those, but the quota would then miss their size.
