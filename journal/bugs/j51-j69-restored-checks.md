# Checks that were missing or had been weakened (J51 to J69)

**Found by** an independent model's review of the records. A model that had written none of these checks restored them.

## The checker

| Id | Hole | Now | Test |
|---|---|---|---|
| J59 | After an address change, a circuit needed no teardown if it was *completed* later, which also excused a join under way | It needs none only if the channel at its other end was *requested* later | `address_change_needs_a_teardown_of_a_circuit_that_was_requested_but_not_completed` |
| J60 | An upgrade's pause was removed from the gaps | It counts for P4 | `upgrade_excuses_no_gap_of_a_transfer` |
| J60 | No join counted for `admission_delay` | It counts unless a fault overlaps it, anywhere | None; the recordings have no service |

The review also found that [a stall before a fault was unchecked](n-drain-stall-unchecked.md).

## New tests

| Id | Test | Note |
|---|---|---|
| J67 | `host_uses_a_reserve_guard_only_after_an_hour_without_guards` | It advances the host's clock by 57 minutes, and then by 3 |
| J67 | `services_of_one_node_choose_at_most_24_gateways` | 30 middles. Adding that role to guards and exits did not work: the services never reached 24, probably because scarce roles have no weight as middles |
| J67 | `status_of_an_exit_warns_while_tcp_shrink_window_is_set` | |
| J66 | `exit_has_a_monitor_connection_within_a_second_of_its_link` | Bounds the wait of the two tests that kill an exit |
| J55 | `a_writer_is_woken_under_memory_pressure_too` | Restored unchanged. It still fails, so it is an expected failure again |
| J57 | `a_late_worker_takes_under_twice_the_turns_at_a_fiftieth_of_its_downlinks_rate` | See below |

Each test of the checker, of J66 and of J67 failed when its rule was removed or its constant changed.

**J63.** `exit-downlink-dip` and `exit-delay-spike` again bound chat's delay, and now also its recovery. P3's 50 ms cannot hold during a spike of 1 s. During the dip, chat gains 0.4 to 0.8 s, which is a known issue.

**J57.** The deleted test still fails: the windows have 3,072 bytes with and without lateness. Large turns only served to save CPU time, so the new test counts turns.
We expected fewer at the lower rate, and found 1,427 in 0.9 s against 863. The limit of twice was chosen after that measurement, so this guards against a regression, and is **not as strict** as the old test.

**An evicted stream's reset.** The case that found that bug needs a client that admits more streams than its memory holds, which no longer happens. Lowering the limit by a reload evicts nothing either (90 s, 40 uploads).
`reset_of_an_evicted_stream_survives_a_fault` forces an eviction in the engine, with the same faults. `uploads_of_a_full_client_arrive_whole_although_the_middle_is_paused_and_killed` repeats the case on real daemons, and permits no reset at all.

## The model of servers' windows (J56)

| Limit | Originally | Loosened to | Measured, with and without the privilege | Now |
|---|--:|--:|--:|--:|
| Queue after long-closed windows, ms | 10 | 15 | 5.7, 7.7 | **10** |
| Input over what a slowed circuit takes | 1.1 | 1.15 | 1.09 with it | **1.1** |
| Queue of a near server, without the privilege, ms | 25 | 45 | 24.2 | **25** |
| The same with it | 8 | 25 | 20.1 | 25 |
| Queue when 100 streams wake repeatedly, ms | 25 | 40 | 25.5, 14.1 | 28 |
| Wait behind 600 unanswered requests, ms | 3 | 16 | 7, 7 | 8 |
| 500 requests with small answers, ms | 200 | 700 | 312, 312 | 350 |
| Queue beside expected answers, ms | 10 | 20 | 15.5, 16.3 | 20 |
| Window of a server that paces itself, flights | 2 | 3 | 2.48, 2.48 | 3 |
| Utilization after long-closed windows, without the privilege | 0.95 | 0.88 | 0.90 | 0.88 |

Three hold again. The others were set for first windows of 4 kB, which cut replies. None of the measured values breaks P3 or P4.

## Fuzzing

The engine's arbitrary peer drew raw tags below 16, so it never sent `Demote`, `Deactivate`, `Readmit`, `MiddleSilent`, `DeliveryRequest` or `Delivered`. It now sends them for its own circuits, and draws tags below 32.
No target reached the scanners of a plain HTTP body; `http_body` does. The changed parsers ran for 100 s each and the engine for 300 s, without a sanitizer, and nothing failed.

Cost: none for the daemon.

## Not restored

| Id | What CI still lacks | Why |
|---|---|---|
| J51, J60 | `service-faults` at its full length, with P4, or with several workers | One run each with 2, 4 and 16 workers passed every check, but took 3 to 5 minutes on shared cores. Its recovery took up to 8.8 s in CI, which is now an expected failure |
| J53 | Most of the listed scenarios | `download-then-reset` (3.6 s against 1) and `large-object` (4.6 s against 4) failed in one run each. The others were not run |
| J60, J64 | Chat's 1 s in `upgrade`, the goodput of `regional-exit`, P4 of `service-short-transfers` | The margins are too thin: 824 ms, 2.97 Mbit/s against 2.8, and a first byte after 817 ms |
| J68 | Running the fuzz targets, and a second seed | Not tried. CI has smaller forms of `rolling-restart` and `failover-endpoint` |
| J65, J69 | | Not tried |
