# A stalled disk delayed the exit without a limit

**Found by** an independent model's test: with `unlink` delayed by 40 s, a client exited 40 and 41 s after SIGINT.

**Cause.** The main thread removed `status.sock` and created `status.reserve`, outside the timeout of the final writes.

**Fix.** One thread does all three steps in the same order, and the timeout covers that thread. The client exits after 1.0 s (2 runs).

**Test.** `interrupt_ends_a_daemon_whose_final_directory_change_stalls` fails without the fix.
