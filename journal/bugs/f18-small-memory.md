# F18: a small `max_queue_memory` reset healthy local transfers

**Found by** an independent model's test of operations: with 1 MiB, 3 MB downloads from a server on the exit's host were reset within 0.6 s.

**Cause.** Only a paced server's receive buffer was bounded. The kernel autotuned the others up to `tcp_rmem`, a local peer filled them, and their content counted toward the limit.
That applied to endpoints and to a client's applications too. By the code, a few dozen paused local downloads would also have been evicted at the default limit.

**Fix.** Reads no longer autotune a loopback socket's buffer, nor another unpaced one beyond the stream's share of the memory. The lock is held only during the read, since a locked buffer
[drops segments](../destination-windows.md). Before Linux 5.14 the size is fixed instead.

**Test.** `least_memory_limit_resets_no_transfer_from_a_local_socket`, at a client, an exit and an endpoint. It failed on the release, and passed on the commit before the fix, where
the reproduction script also failed only in some runs. A first version with an echo server never built a backlog.

**Results.** The reproduction script: 6 of 8 incomplete on the release, 0 of 8 after.

**Cost.** Two more system calls per read of a loopback socket. The effect on loopback throughput was not measured.
