# F15: one refused connection reset the streams of a running far end

**Found by** independent models' tests of the proxy and of faults.

**How it showed.** All streams of an exit or endpoint were reset during a fault that they should survive:

| Trigger | Before | After |
|---|---|---|
| A paused or cut-off endpoint whose name has an A and an AAAA record, and which listens on IPv4 only | Reset after 7.9 s | Resumes |
| A paused endpoint, and one of five exits whose firewall rejects its port | 40 of 40 reset | 0 |
| A firewall that rejects with ICMP for 8 s | 10 of 10 reset | 0 |

**Causes and fixes.** Three separate steps turned weak evidence into proof.

1. Linux gives `ECONNREFUSED` both for a TCP reset and for an ICMP port unreachable, the default of `reject` rules. Only the first comes from
   the host's TCP. `connect_node` now reads `tcpi_segs_in`: a reset is a received segment, and an ICMP message is not. The second is reported as unreachable.
   `IP_RECVERR` would name the origin directly, but as far as we know only newer kernels than 5.4 queue that error for TCP; we did not try it.
2. An exit reported any address's refusal, and ignored the timeouts of the others. It now reports an absence (not listening, or another identity)
   only if every address gives one. IPv6 addresses to which the exit has no route are left out, or an IPv4-only exit could never report a killed endpoint.
3. The client believed any two reporters, or one that repeated itself for 2 s, even while other relays reported timeouts. A repeated report now
   counts only if no other relay has reported a failed handshake. For a stream that the far end may hold, one of the reporters must also have completed a
   handshake with that far end before, which rules out a permanent firewall of its own. A request that has not opened needs that, or three reports.

**Rejected.** Asking every middle of every path: builds to a failing node are limited to one per 300 ms, so 96 middles would take 29 s.

**What remains.** A firewall that starts to answer with TCP resets, for a relay that has reached the far end and for one more (or for the only one), cannot be told
from a killed process.

**Tests.** In `pool/tests/absence.rs`, `exits_with_a_rejecting_firewall_do_not_reset_the_streams_of_a_paused_endpoint` and
`one_of_several_middles_cannot_declare_a_paused_exit_stopped` failed with 50 of 50 seeds before. `streams_of_a_killed_far_end_are_reset_promptly` guards the other side.
On real processes, `firewall_that_rejects_with_icmp_resets_no_stream` and `endpoint_that_listens_on_one_address_of_its_name_survives_a_pause` failed before; both
end by killing the far end, and require the reset.

**Cost.** The reset comes only after the resume timeout (55 s, or 15 minutes) if a far end is killed behind a firewall that rejects with ICMP, if one address of its name is silent,
or if every relay that had reached it dies too. A request to such an endpoint fails after 30 s as "unreachable". The tests now need `nft`.
