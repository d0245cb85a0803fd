# Silent streams locked their exit out of an endpoint or authority

**Found by** an independent model's test of the core. With 140 silent streams per exit to an endpoint's port, an authorized client's request took 22.9 s. A second script aimed 30 at an authority.

**Cause.** Such streams come from the exit's address, and used its 128 connections at a relay or endpoint, or its 16 at an authority. The listeners evicted only at their total limit.

**Fix.** At an address's limit, both listeners evict that address's oldest connection without a ClientHello, or one whose handshake has passed the minimum age (`PendingHandshakes`).
A minimum age for silent ones was rejected on paper: 128 slots would allow 256 evictions a second, and the script reopens faster. A relay's evicted connection gets `connection_rate`, so that a real client does not take the guard for down.

**Tests.** `silent_connections_from_an_exits_address_do_not_block_its_link` and `silent_connections_do_not_block_their_host_at_an_authority` fail without the fix.
One run of each script: 39 of 39 requests within 0.1 s, and the exit had the new list 4 s after the guard.

**Not covered.** Streams that complete TLS cannot be told from clients behind one NAT, and still count against the address. `idle_tls_connections_from_an_exits_address_do_not_block_its_link` shows that, and is expected to fail.
