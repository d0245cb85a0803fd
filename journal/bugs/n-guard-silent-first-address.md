# A guard's silent first address stalled every stream for 23 s

**Found by** an independent model's test of [the relays' race of TLS handshakes](n-silent-address-hides-second.md). The client's IPv4 path completed TCP handshakes and dropped data. Streams stalled for 22.6 to 22.9 s in 4 of 4 runs, although IPv6 reached every guard.

**Cause.** The client raced only the TCP handshakes, and gave the winner's TLS handshake 20 s.

**Fix.** After the relays' `SECOND_HANDSHAKE_DELAY` of 1 s, a second handshake starts at the other address. Its failure is ignored: the client may lack that route, and the first may only be queued at a busy guard.

**Rejected on paper.** The relays' whole race. It tries each address once and ends when both have failed, while a client repeats its TCP handshakes until its network returns.

**Test.** `guard_whose_first_address_accepts_and_stays_silent_is_reached_at_its_other_one` fails without the second handshake. In one run each of the script, the stall fell from 22.8 to 3.7 s, most of which is the old link's timeout.

**Cost.** A client whose handshake takes over 1 s, as behind a long queue, starts a second one at a dual-stack guard.
