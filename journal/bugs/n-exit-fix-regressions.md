# Regressions and gaps of four late fixes

**Found by** two independent models' tests of the fixes for [lockouts](n-silent-streams-lock-exits-out.md), [pending connects](n-cancelled-connects.md), [second addresses](n-second-relay-address-unused.md) and edited addresses.
Each figure after a fix is from one run. The four scripts of the original bugs in connects and addresses still pass.

| How it showed | Cause | Fix | Before, after |
|---|---|---|---|
| A refused link reset the streams of another service on a shared port | Eight streams counted as the cause, although a node admits 128 | It takes 96, and is logged | 10 of 10 reset, 0 |
| Another relay at one of an exit's two addresses reset its streams | Only the TCP connects were raced | A failed TLS handshake moves on to the other addresses | 12 of 12 reset, 0 of 6 |
| A killed exit's reset was late if the middles' IPv6 was broken | That failure outranked the closed IPv4 port | A family that the relay is not listed with gets 0.5 s, and only its success counts | 55 s, at most 0.8 s |
| A full far end kept a crashed client's streams | They do reduce a circuit's share, but that refusal started no sweep | It does, unless the circuit is alone or near its fixed limit | 21 of 55 failed, 0 |
| A burst failed beside slow connects | `busy` needed as many recent connects as slow ones | It needs an eighth; a steady flow of timeouts has a nineteenth | 11 to 58 of 200 failed, 0 |
| Retries never reached a name that resolves slowly | Cancelling an open dropped its query | Eight cancelled opens continue for 4 s | 0 of 7 succeeded, 7 |
| An edit back to an authority's first address was ignored | The edited file compared equal to the first, unsigned one | The saved origin includes `edited_serial` | 4 of 4 nodes, 0 |

**Tests**, in that order:

- `a_refused_link_resets_no_streams_of_a_service_that_shares_its_port`
- `a_relay_whose_requested_address_has_another_identity_is_reached_at_its_other_one`
- None, since that fix is undone
- `exit_gives_up_detached_streams_if_other_streams_reduce_a_circuits_share`
- `a_burst_beside_slow_connects_waits_but_a_steady_flow_of_them_is_refused`
- `a_bounded_number_of_cancelled_opens_outlast_a_slow_lookup`
- `signed_file_can_be_edited_back_to_the_first_address`

**Costs and limits**, by reading. A shared port with 96 streams of one exit still loses them at a refusal. A node too small to admit 96 connections from one address can be locked out again.
An address that accepts and stays silent still hides the other; racing whole handshakes would give the peer two links, of which it might keep the loser.

A later test showed that on real processes, with 12 of 12 streams reset. It is an expected failure: `a_relay_whose_requested_address_accepts_and_stays_silent_is_reached_at_its_other_one`.

**Undone.** The same test reset 12 of 12 streams of a running exit whose firewall refused IPv4 and dropped IPv6 for 2 s, because the third fix took the silence for a refusal. Data goes first, so we removed that fix.
If all middles have a broken IPv6 route, a killed dual-stack exit's streams are again reset only after 55 s.

**No bug.** A plain HTTP request is delivered although its application has reset the connection. It has no reply from the proxy to wait for, and plain TCP delivers sent bytes too.

**A flaky test.** On starved cores, an open in `streams_that_act_as_links_do_not_block_their_exits_link` failed once in 20 runs, and never in 289 more.
By reading, the tests' client took a `Blocked` event before the answer for a reset. It now skips that event.
