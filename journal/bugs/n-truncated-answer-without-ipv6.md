# A name with many IPv4 addresses failed if its AAAA query got no answer

A suspicion from an independent model's reading of the exit's resolver, confirmed by the test below.

**Cause.** A truncated A answer waited for the end of the UDP exchange before it was repeated over TCP. Only IPv4 *records* cut the wait for AAAA short, so the server's whole timeout passed.

**Fix.** A truncated A answer cuts that wait short too, and TCP follows.

**Test.** `truncation_and_a_lost_ipv6_answer_fail_no_lookup` now also combines the two faults, and fails without the fix.

**Cost.** Such a name is not cached, and lacks IPv6 addresses that take 250 ms longer, like any incomplete answer.
