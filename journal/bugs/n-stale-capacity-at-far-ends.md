# After a slow spell, an idle endpoint or exit kept refusing streams

**Found by** an independent model's test of the core. A node that had measured 1 Mbit/s opened only 30 of 60 sessions, long after its line had returned to 20.

**Cause.** Only relays tested their uplink again, and only after refusing a circuit. One circuit's streams are refused before any circuit is.

**Fix.** Endpoints run the same test over their links, and a stream that is refused for the uplink starts it too.

That was not enough. An estimate that has been steady rises by 4% a second at first, so the test of 2 s found 7%, and the next came only after a longer pause and another refusal. A test now lasts 3 s, and continues while the capacity grows.

**Tests.** `stale-capacity:endpoint` and `:exit`. The slowest user was served after at most 4.0 s (7 runs), and 3.6 s (1 run, with tests of 2 s). Before, some were never served at the endpoint, and the exit took 9 s.
In the reproduction script, both kinds of node refuse the first round of sessions, which starts the test, and open all 60 in the next.

**Cost.** A full, idle node pads for 3 s or more instead of 2, at pauses that still quadruple. Anyone who links to an endpoint may receive some of that padding.
