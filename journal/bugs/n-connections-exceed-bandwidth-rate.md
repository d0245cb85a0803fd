# Short connections exceeded `bandwidth_rate`

**Found by** an independent model's test of the core. At 2 Mbit/s, with a download, an exit sent 126% of its ceiling at 223 connections a second, and an endpoint 134% at 303.

**Cause.** Nothing charged the SYN, the FIN and the two empty ACKs of a destination's connection, 272 bytes in all. DNS queries had the same gap.

**Fix.** `DestinationPacer` charges both. The pacer forgives unpaced bytes beyond those that the data path writes, so a flood of refused connections would still pass.
Connections and lookups therefore also wait for a budget of 40% of the ceiling, before the connection's timeout starts. Without `bandwidth_rate` nothing changes.

**Tests.** `exit_counts_the_empty_segments_of_short_connections` and its twin for an endpoint measured 124% and 125% without the fix.
One run of the script each: 102% at an exit with 231 connections a second, 101% at an endpoint with 204. The independent control, without connections, had 101%. The DNS charge has no test.

**Cost.** At most about 180 connections a second per Mbit/s of `bandwidth_rate`. Retransmitted SYNs and queries, and DNS over TCP, are not charged.

**IPv6.** A second test found 111% at 1 Mbit/s toward an IPv6 server, because the charges had IPv4's header size. With IPv6's, one run gave 104%. That has no test of its own.
IPv4 gave that test 105%, and the cause of this remainder is not established.
`exit_with_short_connections_stays_below_its_ceiling` counts the frames and reports whether it shows; one run had 102.5%.

## The remaining 5%

A capture at 1 Mbit/s, sorted by port and flags, showed three parts. The connections' own segments were charged correctly.

| Cause | Fix | Then, IPv4 and IPv6 |
|---|---|--:|
| Links sent more empty ACKs than were predicted | With `bandwidth_rate`, each `TCP_INFO` sample charges the difference | 102 to 104% |
| With those ACKs, unpaced bytes were 46% of all, and the pacer's deferred charges stayed near their cap | Connections and lookups may take 30% of the ceiling instead of 40% | 102% |
| The relay's own directory requests, 2.4 kB each. A testing network makes one every second | None: they are not charged | 99.8% without them (one run each) |

**Tests.** `an_ack_that_precedes_a_prompt_answer_counts_once` fails without the first fix. `exit_with_short_connections_stays_below_its_ceiling` now asserts the ceiling plus the pacer's burst, which is 3.3% of its 8 s.
Twenty runs had 100.1 to 101.4%. It is too short to fail for the old excess.

**Cost.** At most about 135 connections a second per Mbit/s of `bandwidth_rate`.
