# F33: an exit without a source port reported "host unreachable"

Found by an independent model's test of an earlier release.

**How it showed.** With 300 ports, request 301 got SOCKS reply 4, and the exit logged nothing.

**Cause.** `EADDRNOTAVAIL` counted as a blocked route, and any unlisted error as the destination's. No local error was logged.

**Fix.** Only a refusal, a timeout and an unreachable host are the destination's answers. A lack of ports, descriptors or memory is `overloaded`, and anything else `egress_failed`.
The client tries another exit for both, and exits and endpoints log each kind once a minute, without the destination. TCP has the same error for a lack of ports and a missing
source address, so a UDP `connect`, which sends nothing, tells them apart.

**Test.** `exits::an_exit_without_a_free_source_port_says_so` fails without the fix. The script now gets reply 1, and finds the warning. There is no cost.
