# Stalls of under a second tore circuits down

**Found by** [the run of 6,500 relays](../network-time.md#full-size-on-contended-hosts), with 11,471 false teardowns.

**Cause.** The stalls of several hosts add up in a probe's round trip, and an end waited only 2.8 s although every link was alive.

**Fix, figures and cost.** The end of a circuit of three hops waits 1 s longer while the two nearest links are alive. See [late hosts](../late-hosts.md#false-teardowns).

**Tests.** `request_that_is_under_a_second_late_at_each_hop_tears_nothing_down` fails without the second. `three_relays_that_fail_in_turn_tear_down_at_the_client_within_five_seconds` fails if the wait has no bound.
`late-hosts` and its case `subsecond` are expected to fail: stalls of up to 2 s, or packets that are lost after a stall, still tear circuits down.
