# New circuits evicted other users' UDP flows

**Found by** an independent model's test of [the flow table](k06-closed-udp-sockets-fill-exit.md). A circuit's first flow was always admitted, and replaced a flow of the circuit with the most, such as a call's second one.

**Fix.** A flow in use that is older than the median is no longer replaced by a new flow, unless its circuit has over 16. The younger half always yields, so a first flow is still admitted.
Evicting the newest flow was rejected on paper: during a flood, every new call would last only until the next request.

**Tests.** `flows_of_new_circuits_do_not_evict_a_flow_in_use` was the expected failure. `new_circuits_evict_none_of_a_calls_flows_until_they_are_idle` covers several flows.

**What remains.** A call that starts during a flood is among the younger half, where only its recent use protects it. Many circuits still get several shares, since an exit cannot tell clients apart.

Cost: a second pass over up to 1,024 flows for each eviction.
