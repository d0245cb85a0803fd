# Four faults in how a UDP flow ends

**Found by** independent models' tests of the connectors, of peers and of the recorded bugs (J39). Each figure is from one run.

| | How it showed | Cause | Fix | After |
|---|---|---|---|---|
| K12 | After a reload to `datagram_policy = []`, a flow sent 395 more datagrams | Only the open applied the policy | Each flow applies it again after each reload, and once at its start for a reload during the open. Losing the exit role counts too | 0 |
| K13 | The quota counted 1.6 of 50 MB in oversized datagrams, and the flow stayed open | The length was that of the truncated buffer | `MSG_TRUNC` gives the real length, which counts as traffic and as dropped | 22.7 of 22.1 MB, and closed |
| K14 | After a pause of 15 s, an exit sent 43 datagrams behind the next flow's | It sent whatever had waited in its link | A flow whose check, due every 0.5 s, is 4 s old sends nothing more and ends. The worker tests that itself, since it may run before the task | 0 |
| K15 | One burst ended a flow 8 s later | The drops were compared over the time since the previous check, however short they were | Drops must continue for 5 s without a gap of 1 s | The flow stays |

**The same mistake as K13.** Datagrams that the kernel drops at a full socket were not counted either. Linux reports only their number, so they count with the mean size of the last half second's others.
The largest size would be safer for the quota, but one large datagram before a flood of empty ones could then use it up.

**K14 had a second cause.** With a cut of 15 s in place of the pause, 50 datagrams still arrived behind newer ones, and 38 if the client was cut off. The client reset an ended flow's stream, and a reset follows the data before it,
so the stream resumed to deliver them. It is now closed at once when its flow times out, and 5 s after the program has ended the flow. `a_flow_that_ends_in_an_outage_delivers_nothing_afterwards` fails without that.

**Tests**, which fail without the fixes: `a_reload_ends_only_the_flows_that_it_forbids`, `oversized_datagrams_count_toward_the_quota`, `a_paused_exit_sends_no_datagram_of_a_flow_that_has_ended`, `one_burst_does_not_end_a_flow_later`.

**Cost.** An idle flow wakes its task twice a second. A pause of 4 s ends idle flows too. A server that floods in pulses with gaps of a second keeps its flow.
