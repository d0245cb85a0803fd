# Streams to an endpoint stayed on exits that cannot reach it

**Found by** an independent model's test of clients and connectors. Four of six exits lacked the endpoint's IP version, or dropped its port. Without any fault, 3 to 6 of 20 opens failed. After a pause or the death of a working exit,
3 to 7 of about 16 streams never resumed, although another one worked.

**Cause.** A path took its first three suitable exits, and no failure between an exit and the endpoint affected that choice. A working exit that had failed once moved to the end of the list for good.

**Fix.** A route to an endpoint may also use any of the path's exits that has reached it. While fewer than two candidates are usable, the path draws a backup exit. Backups have their own list and rate limit, because a stopped endpoint
would otherwise use up the draws that the path's other streams need. A request that has not opened also takes three refusals, not two, unless a reporter had reached the endpoint.

**Result.** 0 of 20 streams stuck in each of the testing model's three variants, and each resumed within 0.1 s.

**Tests.** `endpoint_stream_finds_the_exits_that_reach_its_endpoint` failed with 41 of 50 seeds before, and `request_for_an_endpoint_survives_the_rejecting_firewalls_of_two_exits` with 16.

**Cost.** A silent endpoint shows a path's middles to up to 16 more exits, and then to one per 10 s.
