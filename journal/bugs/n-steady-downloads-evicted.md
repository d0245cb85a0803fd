# Nodes reset downloads that were being read, and a small host killed its exit

**Found by** independent stress and host tests of 0.3.0, with default settings and no fault.

| Symptom | Cause |
|---|---|
| A client reset 597 and 664 of 2,500 downloads at 10 kB/s, whose bytes it had acknowledged | No memory backed a stream's 256 KiB of credit, and a client never refused |
| An endpoint reset 18 to 82 of 400 | Receive buffers autotuned while memory looked free. A rule then closed slow streams to keep admission open |
| The kernel killed an exit in a cgroup of 256 MiB, after about 100 paused downloads | The default was 512 MiB everywhere, and 512 KiB of each socket did not count |
| Paused downloads exhausted `tcp_mem`, and a new download took 62 s | The same uncounted buffers |

**Fix.** [Streams reserve their memory](../stream-memory.md), clients refuse too, that rule is deleted, and the default follows the cgroup and the RAM.

**Tests.** The four `*_keeps_the_slow_*_that_it_has_admitted` tests fill a node with idle streams and then wake them all. They fail without reservation, and
`a_client_keeps_its_send_buffers_within_tcp_memory` without its bound. `memory_limits` checks the refusals of real daemons, and the default under a cgroup.
