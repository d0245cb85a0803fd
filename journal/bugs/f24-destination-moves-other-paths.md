# F24: one destination changed the exits of other credentials

**Found by** an independent model's test of the proxy. One request for a name with only an AAAA record moved 13 of 13 other users off an exit without IPv6. After: 0 of 9.

**Cause.** The exit's failure was recorded as "lacks this port over IPv4", because the client cannot see what a name resolves to, and the record applied to every path.
The second half is the general bug: any destination could refuse one exit, accept the next, and so move every path of the client.

**Fix.**
- Exits report `Ipv6Unavailable`, which marks only IPv6. The request's next attempts prefer exits that list an IPv6 address; before, a retry asked the same three exits again.
- A path leaves an exit only for what its own requests found.
- Other paths' findings still guide new paths, since otherwise each new credential would wait for a broken exit. That is limited to three exits per service, and ends with any success there.
- A destination could reach five exits of a path, not the four of the threat model (K8): two that were marked, and three more in one request. A path now draws none after four have failed.

**Tests**, each of which failed before: `failure_of_one_destination_moves_no_other_path` (five reasons), `destination_keeps_new_paths_from_at_most_three_exits`,
`destination_reaches_at_most_four_exits_of_a_path`, `name_with_only_ipv6_addresses_finds_the_exit_that_lists_one`.

**Cost.** Each existing path spends one failed attempt on an exit that really has lost its resolver or a port. The protocol has a new reset reason.

## The related statements

K7: "three middles per path" limits what an exit or destination can see, and neither can have a middle replaced (`teardowns_that_an_exit_provokes_reach_no_further_relay`,
`unreachable_exit_replaces_no_middle`). K10: "each circuit in use has a standby" summarizes the rule of 250 ms. Both pairs describe one behaviour.
