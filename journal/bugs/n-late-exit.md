# Chat took over 10 s through an exit whose host stalls for 0.3 s

**Found by** [the runs of 640 and 6,500 relays](../network-time.md), whose slowest exchanges all crossed one exit on a host that was short of CPU time.

**Cause.** The exit took its own pauses for queues in its downlink and uplink, and lowered both estimates. Its budget of leases accrued only while it ran, and a chat that had waited for 0.5 s became bulk.

**Fix, figures and cost.** See [late hosts](../late-hosts.md#long-exchanges). After a pause, a real queue in the downlink shows later: by about 1 s after a pause of 50 ms, and by 3 s after one of 1 s, by calculation.

**Tests.** `late-exit`, `pauses_of_the_host_limit_no_peer`, `a_pause_discards_timed_writes_and_excuses_retransmissions` and `a_long_wait_makes_a_flow_bulk_only_beyond_one_burst`. The scenario fails without all changes, and each test without its own.
