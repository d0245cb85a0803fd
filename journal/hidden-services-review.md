# Review of hidden services

Somebody who had written none of the code compared it with the design, and then used it from `docs/hidden-services.md`. The review took about 15 minutes.
It read the client's `hidden` module, the gateway, the store, the handshakes, names and descriptors, and the changes to the data path. It did not read the authorities' seeds, the selection of stores or the fuzz targets.

It found one leak, which is repaired, and two ways to make a node hold state, which are known issues. It found no lost or repeated byte, no repeated request, no reused nonce and no panic.

## A service could find a client's guard

A standby should share no relay with its primary, so the session compared all four hops of the two routes. But the service names the gateways, and sees which ones the client uses. That gave it two tests, for which it needed no relay of its own:

1. It lists a candidate beside other gateways, and closes the standby repeatedly. A candidate that the standby never takes is on the primary's route.
2. It lists only the candidate in the other group. If the client builds another standby 10 to 20 s later, the candidate is on one of the client's routes.

The code already applied the opposite rule to third hops, and the design had dropped family rules for the same reason. The rule for independent standbys brought it back, and the replacement of poor standbys, added for faster recovery, made the second test direct.
The leak was found by reading; no hostile service was built.

| Option | Result |
|---|---|
| Keep the rule, and describe the leak | Rejected. Finding the guard is what vanguards exist to prevent |
| Avoid the guard only sometimes | Rejected by reasoning. A service can repeat its test |
| **Compare guards and vanguards only with each other, and third hops and gateways likewise** | A relay can be one route's guard and the other's gateway. Its failure then hits both circuits, and the streams wait for a new one. That is rare in a large network |

Two unit tests cover the choice and the replacement. Both fail with `SECRET_HOP_COUNT` at 0, which is the earlier behaviour.
When a new route is drawn, it still avoids a guard that is another route's gateway, since the service cannot see that choice.

**The repair seems to cost recovery time in a small network.** These are three runs each of `service-faults.toml` for 25 s, in virtual time on Linux 6.12. The earlier build also lacks some unrelated commits, and the runs' routes were not examined.

| | Excess p99 | Longest recovery after a kill | Throughput |
|---|---|---|---|
| Before | 246, 250 and 330 ms | 0.44 s | 18.4 to 21.0 Mbit/s |
| After | 251, 1,413 and 2,215 ms | 2.3 s, in one run | 16.0 to 18.4 Mbit/s |

No stream failed, and no byte was wrong. With a dozen relays, a gateway is often a vanguard of the other route. A secret guard is worth more than those seconds.

### The same leak, through failures

A second reading, which added the authorities' seeds, the selection of stores and the descriptor's layers, found one more way. For 5 s, a session avoids the relay at which a circuit has failed, also as a gateway or third hop.
A circuit that the client closes itself has no reporting hop, so it counts against the guard. A service can cause that at will, with an unexpected message. It then lists a candidate beside another gateway, and a candidate that the client never takes is its guard.

A failure now records whether it was at a guard or vanguard, and those are avoided only in these two positions. The cost is one futile join if a failed guard is also a gateway.
This too was found by reading, and `a_gateway_is_not_avoided_for_having_failed_as_the_guard_or_the_vanguard` fails without the rule.

## State that a peer can make a node hold

- **One client can take all streams of a public service.** It opened 683, the limit on a node with three services, and another client's connections were reset.
  The first client was then killed. The service still refused after 32 s, and still held all 683 four minutes later, since a detached stream waits for 15 minutes.
  Clients are anonymous and circuits are free, so a limit for each would not help. Ending the oldest detached stream at the limit would end the exclusion with the flood, but would let a flood reset the streams of a client in an outage.
- **The number of sessions has no limit.** Each valid name takes 10 kB for ten minutes, whether or not it is published: 1,217 names in 25 s raised a client's anonymous memory from 4.7 to 16.8 MB. A web page can request such names.
  Ending a session without a descriptor at once is no repair. Its path's record of third hops would end with it, and the page could then draw new ones at will.

**Repairs.** A circuit to a public service now opens only as many streams as stay free, the rule by which relays share their pools. The test's client gets half, and a visitor is served beside it and after it.
That stops a greedy program, not an attacker, who needs about ten circuits instead of one; the threat model says so. Resetting streams of the largest circuit would cost the attacker more, but would let a flood break honest sessions.
A refusal also ends streams that have been detached for a minute, so the exclusion outlasts a flood by that long, not by 15 minutes.

At most 128 sessions are without streams, and the oldest ends. The objection above does not hold for that order: the page's newer sessions keep its path alive.

In a network of four middles, both upload hops were also gateways of the same service. The code prefers other relays, and falls back only when there is none.

## The defects of the review on paper

| Defect | Code | Test |
|---|---|---|
| A repeated `Open` reaches another host | Streams are pinned to the instance key | `streams_stay_with_their_instance_and_are_reset_once_only_another_one_runs` |
| A stream resumes under another name | `TokenScope`, for streams and standbys | `a_stream_cannot_resume_in_another_scope_of_the_same_process`, `a_move_request_takes_only_a_standby_of_the_same_scope` |
| A host falls back to authorities and reserve guards | Both wait | `host_of_a_service_whose_guard_is_down_avoids_the_authorities_until_its_lists_expire`, `host_uses_no_reserve_guard_while_it_publishes_a_service` |
| An authority chooses a name's stores | Commitments and pairs (not read), and one store at a time | `authority_that_has_seen_the_other_seeds_cannot_change_its_own` and others, `every_pair_can_come_first_and_precedes_the_second_store_of_any_other` |
| Uploads pass through gateways | Separate upload hops | `no_upload_hop_of_a_service_is_one_of_its_gateways` |
| Joined circuits fill the guard | A limit for each guard | `many_joins_stay_within_the_limit_and_disturb_no_stream_or_other_service` |
| A service steers other paths, or finds a guard by avoided relays | Failures stay in the session. Avoided gateways revealed the guard until this review | The two above, and `failures_at_the_gateways_of_a_service_do_not_change_the_middles_of_other_streams` |
| The revision links days; a join is replayed | A daily counter, fetches in streams, and a memory of joins | `descriptors_share_no_bytes_that_would_link_days_or_reveal_contents`, `a_join_takes_one_open_listener_of_its_handle_and_cannot_be_repeated` |
| New values close an old relay's link | A negotiated extension | `a_link_outlasts_an_unknown_extension_purpose_and_handshake_type`, `only_a_willing_middle_with_the_extension_serves_hidden_services` |
| Requests overflow a cell | Descriptors are streams; a join has 128 bytes | `a_join_and_a_directory_request_agree_on_keys_and_have_equal_lengths` |
| A killed gateway resets streams | A session ignores the teardown's reason | `stream_survives_the_pause_of_each_relay_and_the_loss_of_a_guard_and_a_middle`, `service-faults.toml` |
| A queued `Accept` gets the new layer | The layer is added with the client's first cell | `a_stream_opens_and_moves_at_a_far_end_that_dialled_its_circuits` |
| The input filter rejects `Gateways` | An allowance | `a_client_takes_four_lists_of_gateways_and_closes_the_circuit_at_the_fifth` |
| A full store | Two halves | `a_flood_evicts_no_earlier_service_and_excludes_no_later_one` |

Tests were matched to defects by their names. The five that a second reviewer added were each seen to fail with their rule removed: unscoped standby tokens, no delay
before reserve guards, a fixed first pair of stores, upload hops that ignore the gateways, and failed gateways excluded from the pool. No test shows that the delay before reserve guards lasts a whole hour.

**Stores were checked on a running network**, with three authorities and ten stores, for 28 minutes. That is almost three days of a testing network, and an authority was killed eight times, with or without its disk.
All 640 new sessions reached the service, and outside a change of day each asked one store, apart from five further requests while the host was overloaded. In the first two days, which have no revealed seeds, that was always the same store. Afterwards the first requests went to two or three.
The stores' history files gave these counts; the repository has no such test.

## Use

The network was `finchway testnet up` with 12 relays, in a debug build from before the repair. The service's host had its own network namespace, in which nftables dropped every inbound connection; a direct request timed out.

| Step | Result |
|---|---|
| curl to a public service, by SOCKS5 and by plain HTTP | Answered |
| OpenSSH to a private service | Refused with its cause before `--use-for`, and then logged in. curl without `+private` was refused, by SOCKS5 and by `CONNECT` |
| All four gateways killed in turn, and restarted after 2 s, under a download of 40 MB and an echo of 40 MB through ssh | Every byte was equal, the server saw one request, and the client counted 10 resumes |
| The host's client killed and restarted, with the services in its file | Both hostnames stayed. ssh was reset within 2 s. curl received a correct prefix and then a reset, and the server saw its request once |
| A key replaced, and a reload | Its ssh session was reset within a second, and the next was refused |
| 82 variants of three configuration files, and ten edits of an entry | Each gave the same service, or an error with its cause |

The guide lacked three facts, and now has them. `service-key` needs `--config` too. A reload is refused while `finchway serve` runs under the same name. A hostname with a missing character is reported as an unlisted endpoint.
