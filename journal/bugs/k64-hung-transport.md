# A hung pluggable transport was never restarted

**Found by** a model's reading of [restricted-networks](../restricted-networks.md), and then shown with SIGSTOP: a session had not resumed after 100 s.

**Cause.** The supervisor waited only for the program's exit.

**Fix.** At each connection attempt, the supervisor sends a SOCKS5 greeting on a connection of its own, and restarts a program that does not answer within 5 s. No bridge can delay that answer. The attempts themselves could not be timed, since short ones are cancelled after 4 s.

**Test.** `stream_outlasts_a_transport_that_hangs` fails without the fix. In the case, the session resumes after 6.3 s.

**Cost.** One loopback connection for each attempt.
