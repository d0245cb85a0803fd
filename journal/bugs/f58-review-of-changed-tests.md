# F58: review of the tests that the fixes changed

A model that wrote none of these changes read every removed or altered line of the tests, scenarios and scripts since `2c2ac9e`.
Changes that only follow a signature, a helper or a constant are not listed. The reviewer's own changes are in [F57](f57-flaky-tests.md) and [F58](f58-loosened-checks.md).

| Change | Verdict |
|---|---|
| `neither_queued_cells_nor_a_long_path_defer_a_teardown_beyond_five_seconds` got an earlier notice (31402a2) | **Less strict.** Its old input gave a teardown after 5.95 s. Queued cells are now an expected failure, `queued_cells_defer_no_teardown_beyond_five_seconds` |
| `a_reset_does_not_wait_for_the_unsent_part_of_a_slow_download` is gone | It asserted the loss of data before a reset. `reset_follows_the_backlog_of_a_slow_transfer` asserts the opposite |
| A finished stream without its last acknowledgement lasts for the resume timeout | The old test asserted the early release. The new one bounds it on both sides |
| A guard that delays 14 of 20 middles by 1 s no longer has to go without a warning | The old case asserted that a guard may select middles unnoticed. Two new cases still forbid a false warning |
| Liveness tests and the stall benchmark use shorter silences | They follow the heartbeat's interval, and still contain a pause of 2 s |
| A blocked port needs three hosts, in the unit and end-to-end tests | The old tests let one host block a port. A new one forbids that |
| A cold relay serves 101 of a burst of 2,500 connections, and refuses the rest at once | The old test asserted a wait of 1.5 s, against P5. The cost: it no longer serves all if its estimate rises. [Since undone](f54-refusals.md) |
| A failed write of state shows in `flush_writes`; alert tests have three authorities | As strict |
| Refused connections may unlist a minority although no remote relay passes | A change of behaviour. New tests bound both a minority and a majority |
| With configured guards, a resume may use a third guard (04239d3) | A change of behaviour, and documented. The stream used to hang |
| A chunk size may end in a bare line feed | A change of behaviour. Another malformed line replaces that one |
| The late users of `fault-full-exit` open 1 s later | The old scenario could fail by a correct refusal. The burst and the bounds are the same |
| `distant-links` has 2 s of warm-up | As strict: its transfers start later, and P4 concerns open circuits |
| `stale-capacity` gains streams that do not retry | Stricter |
| Six downloads instead of twelve on a longer route | Twelve pass too. One is an expected failure |
| `client_asks_a_full_guard_again_before_the_authorities` measures the delay of the fallback (9e6b071) | As strict about contacting authorities early. It no longer shows that the guard is asked a second time |

## Later changes

A model that wrote none of these checked them.

| Test | Change | Verdict |
|---|---|---|
| `unlisted_guard_is_replaced_after_three_days` | Hourly views between its restarts | It had expected [a bug](n-guard-short-absences.md). The limits are the same |
| `request_that_has_reached_its_server_gets_no_error_response` | Expects the server's bytes instead of none | As strict, and what the manual says |
| `early_response_reaches_an_application_that_reads_after_its_upload` | Permits `Connection: close` | Every other byte is still compared |
| `the_acks_of_all_links_fit_the_uplinks_ceiling` | Lower expected rates | Still exact |
| The load generator's peers | Repeat a request that was refused during an uplink test | A client does the same, and the refusal's delay is still checked. Any other refusal fails |
| `finished_stream_whose_last_acknowledgement_is_lost_lasts_for_the_resume_timeout` | Its client stays offline | It had expected a leak. The assertions are the same, and the online case has its own test |
| `resume_avoids_relays_that_were_denied_as_the_last_of_their_role` | Its view names the denials | As strict. The old input equalled that of an outage, for which another test requires a resume |
| `stream_waits_while_another_host_refuses_connections_at_the_address_of_its_endpoint` | Exits report a timeout | Likewise. A new test on real processes shows what they report |
| `edited_address_overrides_earlier_successors_but_not_later_ones` | Records a download first | That is what makes the successor a later one. Same assertions |
| `first_run_with_a_clock_that_is_behind_inflates_no_age` | A slow clock from the start | Stricter: it now asserts |
| `tcp_socket_on_standard_output_ends_as_the_stream_does_after_all_data` | A broken download ends in a reset | It had expected [a false end of file](n-connect-reset-under-supervisor.md) |
| Two tests of invalid header lines | Lines that can affect the length | The rule itself became narrower. They cover more lines, and a new test covers the others |
| `exit_with_short_connections_stays_below_its_ceiling` | Asserts 103.3%; it only reported 100% | Stricter, since it can now fail. It is too short to show the old excess, which a unit test does |
| `stream_of_a_killed_endpoint_is_reset_although_no_exit_saw_its_link_close` | 15 minutes instead of 2 | It came with a bound that lost data and was undone. An expected failure now asserts the prompt reset |
| The relay tests' client | Skips `Blocked` and `Backlogged` before an answer | They are advice, and no result |
| `successor_that_follows_a_download_ends_an_edit` | Waits for a later event | The old wait raced. Same assertions |
| `one_faulty_server_fails_no_lookup_and_delays_only_the_first` | 416 queries instead of 20 at a server that responds with errors | It had required [a bug](n-error-response-causes-failover.md), but the replacement was **less strict**: nothing checked the delay. It now counts delayed lookups |
| `address_of_a_dynamic_name_expires_with_its_ttl` | Replaced by a test on real processes | It contradicted the documented clipping of TTLs. The replacement is **narrower**: only open sessions |
| The baseline of added latency, in both reports | Omits first answers | Stricter: the maximum of the old value and a second one |
| `a_few_simultaneous_circuits_or_destinations_each_admit_a_first_flight_at_once` | Three circuits and two destinations instead of five and three | **Less strict**, and the old test was not wrong. It came with a draft that was reduced before both landed, because five first flights [lengthened the gaps](f10-early-close-reply.md#the-fifth-repair-three-first-flights-for-a-surge) of `wake-all`. Larger bursts remain an expected failure |
| The expected failures for many silent hosts and for a short false delay | Must pass | As strict, and the second has five more cases |
| `two_delayed_links_show_a_queue_that_the_median_hides` | Its samples have no history | Same assertions. It does not cover the comparison of means |
| Two tests of blocked writers, and one of a small session's eviction | Their helpers have a new parameter | The same inputs and assertions |
| `excuse_refusals_on_a_starved_host` | Excuses replies 4 and 6 too, in any number | **Less strict** on a starved host, where a hung open now passes |
| `random_events_leave_no_stream_waiting_and_no_circuit_behind` | A stream may be moving at the last step | Marginally weaker, and justified: it must have been open 50 ms earlier |
| `a_silent_address_does_not_hide_the_closed_port_of_a_relay` | The relay has had a link | It had required a false report of a stop |
| Two tests of links that pose as clients | A public endpoint and valid handshakes | The same assertions. A private endpoint has a new test |
| `exit_without_quota_reads_slowly_from_a_server_and_keeps_its_data` | Replaces a test that required a loss | Stricter on data, and looser on the quota by design |
| `failure_for_one_name_sends_no_other_lookup_to_a_later_server` | Its slow server is 130 ms away | The same assertion with a harder input |
| The checker's bound on the part of a recovery that no fault explains (6c21ea7) | A new check | Stricter. `generate.toml` disables this bound on overlapping faults |
| The checker's match of each reset to its own stream's fault (0ba19d9) | Excuses fewer resets | Stricter |
| Scenario checks and limits (1810c43) | Restored | Stricter |
| `pause_node` | Waits until every thread has stopped | As strict |
| `a_malformed_frame_closes_only_its_link` (e438065) | Tolerated any three frames, without a timeout | **Less strict**: a relay that only destroyed the circuit would have passed once the idle link closed. [Since repaired](f57-flaky-tests.md) |
| `far_end_keeps_a_silent_stream_for_long_only_if_the_client_saw_it_open` | An expected failure replaces it | **Less strict**, and the old test was not wrong: [keeping the data](n-unconfirmed-open-expires.md) reopened part of F42. Its case of a confirmed stream was dropped, and has been restored |
| `request_after_an_unconfirmed_open_arrives_once_on_the_first_connection` | Expects the first connection | Stricter |
| `onion_key_rotates_weekly_with_overlap_and_needs_no_state` | A key expires after 49 days instead of 14 | As strict, for the longer lifetime |
| `sigkill_resets_a_shared_tcp_output` | Kills `connect` | The old test killed only its wrapper, and remains as an expected failure |
| `open_removes_temporary_files_only` | The new suffix | Stricter on backups. **It drops earlier releases' temporary files**, which now stay, because that rule deleted backups |
| The test of version 1 of `guards.json` | Flushes before it reads | Slightly weaker |
| `a_malformed_frame_closes_only_its_link` (81b8c53), and the checker during a drain (62c8901) | Only heartbeats may precede the close; a drain excuses nothing | Stricter |
| The tests of the reset filter | Removed with it | They covered only that code |
| The pool's simulation (d028e72) | Relays that had a link to a killed node report `Stopped` | The old one no longer matched the relays. The tests caught six of seven mutations of the client; never clearing `has_closed_link` at a success passes |
| Two tests that came with fixes (c14f3cc, 0a2531d) | A bound of 2 s instead of 1; P3 of `slow-clients` is an expected failure again | **Weaker** than their first versions. The second follows an undone change |
