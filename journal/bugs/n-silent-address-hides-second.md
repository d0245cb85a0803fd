# An address that accepted and stayed silent hid a relay's other one

**Found by** an independent model's test of [the race between addresses](n-second-relay-address-unused.md). A hung forwarder held an exit's IPv4 port, and 12 of 12 streams were reset after 55 s although IPv6 worked.

**Cause.** Only the TCP handshakes raced. The winner's TLS handshake then used the whole 5 s, and each retry selected the same address.

**Fix.** Each attempt of the race includes TLS. A second TLS handshake waits until the first has failed, or for 1 s.

**Rejected on paper.** Starting it after the race's usual 250 ms: a busy relay has up to 1 s of backlog, so every neighbour would double its handshakes just then.

**Test.** `a_relay_whose_requested_address_accepts_and_stays_silent_is_reached_at_its_other_one` was the expected failure. In one run of the script, 6 of 6 streams resumed after 1.3 s.

**Cost.** Beyond a round trip of 125 ms, a new link to a dual-stack relay also opens and closes a second TCP connection.

**Elsewhere, by reading.** An exit already races whole links to an endpoint's addresses. A client gave a guard's silent address 20 s, which was [a bug of its own](n-guard-silent-first-address.md).
