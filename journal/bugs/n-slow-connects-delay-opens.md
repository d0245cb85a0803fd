# One client's short requests delayed everybody's opens

**Found by** an independent model's test of the core. 400 jobs made short requests to one server, and closed first. After about 14,000, another client's opens to another port took up to 1.5 s.

**Cause**, inferred from that threshold. With half of the source ports in `TIME_WAIT` for a destination, Linux searches all even ports before it takes an odd one, for about 3 ms. The exit's runtime ran those calls in their order of arrival.

**Fix.** After a call of over 1 ms, the opens to that destination take turns, and each lets all other tasks run first. A fast call ends that, so nothing changes otherwise.
`IP_LOCAL_PORT_RANGE` makes Linux 6.8 ignore the parity, but by reading the search then returns when all ports are taken, and older kernels gain nothing. We did not try it.

| One run each | Other client's opens over 1 s | Slowest, s | The jobs' requests per second, after the threshold |
|---|--:|--:|--:|
| Before | 5 of 58 | 1.5 | 340 |
| After | 0 of 131 | Under 0.05 | 215 |

**Test.** `an_open_passes_the_slow_ones_to_another_destination` fails without the turns.

**Cost.** That destination's opens were a third slower, on shared cores. Other clients' opens to the same address and port still wait with them.
