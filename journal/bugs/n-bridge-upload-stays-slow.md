# An upload through a bridge stayed slow after outages (open)

**Found by** [the check of 0.4.0](../promise-check-0.4.md): after an obfs4 bridge and the proxy before it had failed, an upload kept 0.57 Mbit/s for over 70 s on idle lines of 10 Mbit/s.

**Attempt.** We ran one upload through obfs4, on the line of `scripts/measure-indirect-link` with 10 Mbit/s, and paused the bridge for 0.7, 2 and 5 s. It was back above 8 Mbit/s within 4 s each time (one run, in real time).
That run had no proxy, no kill and no second bridge, and its bridge was on the guard's host, which therefore announces no `Rate` to it.

**Leads**, by reading. The rate matches the least window of 8 KiB per round trip of 115 ms. A remote bridge's link also has a limit of its own at the guard, which a long pause could lower.

Cost: none, since nothing changed.
