# `rolling-restart-small` measured a recovery of 1.7 s without a pause

**Found by** that scenario's check of `recovery_after_kill`, in 3 of 5 runs.

**Cause.** The check was wrong. In each of those runs, the slowest stream was on other relays at the SIGTERM. The displaced transfers crowded its route, and 0.8 to 1.1 s later a stall moved it to its standby through the draining relay, which it left again at once.
The check counted from the SIGTERM, and so included the time in which that relay had carried nothing of the stream.

**Fix.** For `terminate`, a stay counts from its own start if that is later. The limit of 1 s is unchanged, and so are all other faults. By the traces, the three streams then count 0.45, 0.83 and 0.52 s.

**Test.** `recovery_from_a_drain_counts_from_the_move_to_that_relay_and_from_a_kill_does_not`.

**What remains.** The move itself is needless. Its confirmation waits behind the stream's earlier cells, while data keeps arriving.

Cost: none for the daemon. The check no longer covers the time before the move, which [P3 and P4 now do](n-drain-stall-unchecked.md).
