# Short connections exceeded `bandwidth_rate`

**Found by** an independent model's test of the core. At 2 Mbit/s, with a download, an exit sent 126% of its ceiling at 223 connections a second, and an endpoint 134% at 303.

**Cause.** Nothing charged the SYN, the FIN and the two empty ACKs of a destination's connection, 272 bytes in all. DNS queries had the same gap.

**Fix.** `DestinationPacer` charges both. The pacer forgives unpaced bytes beyond those that the data path writes, so a flood of refused connections would still pass.
Connections and lookups therefore also wait for a budget of 40% of the ceiling, before the connection's timeout starts. Without `bandwidth_rate` nothing changes.

**Tests.** `exit_counts_the_empty_segments_of_short_connections` and its twin for an endpoint measured 124% and 125% without the fix.
One run of the script each: 102% at an exit with 231 connections a second, 101% at an endpoint with 204. The tester's control, without connections, had 101%. The DNS charge has no test.

**Cost.** At most about 180 connections a second per Mbit/s of `bandwidth_rate`. Retransmitted SYNs and queries, and DNS over TCP, are not charged.

**IPv6.** A second test found 111% at 1 Mbit/s toward an IPv6 server, because the charges had IPv4's header size. With IPv6's, one run gave 104%. That has no test of its own.
IPv4 gave that tester 105%, and the cause of this remainder is not established.
`exit_with_short_connections_stays_below_its_ceiling` counts the frames and reports whether it shows; one run had 102.5%.
