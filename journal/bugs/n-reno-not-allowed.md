# No daemon started on a host that does not allow Reno

**Found by** a test of unusual hosts. With `net.ipv4.tcp_allowed_congestion_control = bbr`, all four daemons exited when run without privileges, and the error blamed the port.

**Cause.** Every socket selects Reno before its handshake, and a failure of that was fatal. The data path already tolerated the same failure later on.

**Fix.** The daemon warns once and uses the host's default. Two more places assumed the selection, by reading: a directory connection failed if the host's own default was not allowed,
and bytes that BBR's pacing held back would have counted as a queue in the host's shaper.

**Test.** `daemon_starts_with_a_warning_if_the_host_does_not_allow_reno` injects the error, because the sysctl is global. The two other places have no test.

**Cost.** Latency on such a host has not been measured. BBR paces, so it may hold cells back.
