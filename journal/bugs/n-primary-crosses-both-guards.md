# A primary crossed both guards, so one pause stopped its standby too

**Found by** an independent model's test with four relays of the default roles and two exits. 9 to 16 of 60 primaries had the other guard as their middle, and 5 to 11 streams stalled for 2.8 s (3 runs).

There were three causes, which we found one after the other:

| Cause | Fix |
|---|---|
| A guard fills a path's third middle, and its route ranked like the others | It ranks last among equal routes, if the path has two other middles |
| That left 2 to 4 of 60 (4 runs). We suspected spares from an incomplete list, but the circuits were late ones: probably builds that raced an overdue handshake on the busy host. Nothing ever left such a route | Once a working route is disjoint from the standby, the primary becomes obsolete |
| The test of that still failed: while both other middles were down, the path took the second guard as a middle too, and kept it | A second guard replaces no middle while the first is usable |

Afterwards no primary crossed both guards and no stream stalled, in 3 of 3 runs.

**Threat model.** The first two changes choose only among the path's relays, and the third removes a candidate. No further middle learns a guard.

**Cost.** One move for the streams of such a primary. Until the failure's penalty has expired and the next search has run, up to 20 s later, they remain exposed. With three relays no disjoint routes exist, and nothing changes.

**Tests.** `stalled_stream_leaves_both_relays_although_guards_are_among_its_middles` failed before. `stream_leaves_a_route_over_both_guards_once_two_disjoint_routes_work` failed until the third change.
