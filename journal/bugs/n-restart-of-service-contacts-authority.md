# A service's restart during an outage of its guards showed its address to an authority

**Found by** an independent model's test of the clients, with a packet capture. Both guards were killed, and `finchway serve` was restarted 15 s later.
In 8 of 8 runs the host contacted an authority and a third guard, which stayed connected beside the new instance. Without the restart, none did.

**Cause.** A host delays its probe of the network for over an hour, or until it hosts nothing. That was true for the milliseconds between two instances, and at the end of a client's shutdown.
The existing test even required a reserve guard at once after the service's end.

**Fix.** The node keeps a host's rules for 5 minutes after its last service. Keeping them for the whole hour was rejected: someone who has shared a file once would be offline for up to two hours if both guards then failed.
An operator who stops the service for longer while the client runs still shows the address, as any client does.

A second independent test restarted the client too, and 3 of 3 hosts contacted the authority again: the timer was in memory, and `serve` can add its service only after the start. So `vanguards.json` has a flag, which 0.4.0 ignores, and a start that finds it set begins with those 5 minutes.

**Test.** `host_uses_no_reserve_guard_while_it_publishes_a_service_or_may_restart_it` and `restarted_host_uses_no_reserve_guard_before_it_publishes_again` fail without their fixes. `former_host_uses_a_reserve_guard_after_five_minutes` keeps the other half of the earlier test.

Cost: a former host gets a substitute guard, and becomes dormant, up to 5 minutes later.
