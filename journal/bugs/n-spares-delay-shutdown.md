# A relay without streams waited out its `shutdown_timeout`

**Found by** the duration of `path_crosses_an_ipv6_guard_a_dual_stack_middle_and_an_ipv4_exit`: 35 or 66 s.

**How it showed.** With one relay for each position and an idle client, the guard and the middle took 30.0 s to exit after SIGTERM, in 4 of 4 runs. With two they took 1 s.

**Cause.** The client kept a spare circuit through a draining relay until it had built a replacement, and none was possible.

**Fix.** A group without streams releases its obsolete circuits at once.

**Test.** `client_without_streams_leaves_a_draining_relay_that_no_path_avoids` failed before. The relays now exit after 1.1 to 3.2 s.

**Cost.** A request during that drain waits for the restart, where it could have taken a spare.
