# F58: tests and checkers that had been loosened

**Found by** a model's reading of the history of `6cee33f`, and by [the failover check](../promise-check-failover.md). The cause is the same throughout: a run failed, and the
check was changed until it passed. The model that gave the verdicts below wrote none of those changes.

## The checker

**Resets.** The checker accepted as many resets as there were streams with a killed far end, on any flow and at any time. So one lost stream that nobody was reading excused the reset of a healthy one.
Now a reset is excused only if a fault had already ended the client or far end of that same connection (`history/resets.rs`). Tests: `history/tests/resets.rs`, with a reset on another flow,
on another connection of the flow, and before the fault. The records of a run on several machines have version 5 for this.

A repeated request and an early end of file used to count as ordinary stream errors. They now fail the check of wrong bytes, which no expected failure excuses.

**CI** ran six scenarios that had been chosen because they pass. `scripts/promises.toml` adds cuts, one-way cuts, faults of guards and exits, `young-duplex`, and each open bug as an expected failure.
A seed does not fix a run, and one chance failure refuses a change, so the new fault scenarios require only the checks with a wide margin: no failed stream, and a teardown within 5 s
(3.04 to 3.08 s in eight runs). Their other checks are printed. A pattern that matches no check fails the sweep, or a typing error would report a bug as gone.

## Restored

Runs are in virtual time, with the debug build.

| Check | Result |
|---|---|
| False teardowns in `degraded-relay` (70349b0) | **Fails**: 15 and 18. Expected failure; see [F47](f47-false-teardowns.md) |
| P3 at 50 ms instead of 150 in `cold-wake` (a89dc5f) | **Fails**: 53 and 80 ms, and 9, 11 and 69 ms after [F50](f50-mass-wake.md). Expected failure |
| Downloads in the first 8 s of competing load in `browsers-8` | P4 holds in two runs. **Goodput is 5.0 and 5.1 Mbit/s against the target of 5.4** |
| The same for 10 s in `many-circuits` | Passes, in one run |
| P3 in `failover-no-fault:jitter` | Passes with 14 ms, in one run of 60 s |
| A refusal p99 of 10 ms instead of 25 in generated networks | Not run at size. The recorded 44 to 90 ms miss either bound |
| 128 descriptors instead of 256 under silent connections | Passes, with the doubled connections too |
| The scheduler's ignored tests | Three of five already ran and passed. The other two now run as expected failures |
| End-to-end runs skipped every check with `<=` | They skip only bounds on time, CPU load and lost packets, and false teardowns. Those measure the host when it is starved, so asserting them was wrong; the sweep asserts them in virtual time |
| `connection-flood` passed if every connection was refused | It already required 500 accepted ones. `connection_flood_fails_if_every_connection_is_refused` shows that this can fail |

## Confirmed

| Change | Why the old check was wrong |
|---|---|
| No bound on refusals, admissions, write waits or upload gaps in `bloated-client-line` | Another program keeps 4 s in the client's FIFO, which every such figure includes. The bound relative to plain TCP on the same line measures what a daemon controls |
| `retry_refusals` (4e653ca, 0e6eb25) | The client used to retry. P5 requires these refusals, so they are no failed streams. The other workloads of `fault-full-exit` do not retry |
| No gap bound on its late downloads | Most are rightly refused for the whole run. `write_wait` and the gaps of the 20 other downloads still bound the same links |
| `wake-all` with 325 downloads (32cbae1) | The count follows the relay's admission limit, which that commit lowered |
| `mass-resume` with 8 s of setup (8b56cf2) | The fault, the streams and the bounds are the same |
| Warm-up phases of 4 to 8 s | Shorter than the default of 10 s. `cold-wake`, `surge` and `young-duplex` measure the start of a load |
| One `Busy` in `the_uplink_limits_the_streams_of_an_exit` (e82bc93) | It is a protocol answer that the client retries. The test still requires `Overloaded` next |
| Two faulty exits instead of three (547a286) | A request tries three exits, so the old test failed a correct client by chance |
| A cut exit's stall is excused for the cut's length (12ac055, 97146b8), plus an eighth after a machine's pause (817a373) | The server's own TCP doubles its timeout and counts the pause as a round trip. Only that period is excused, and a test shows a longer stall failing |
| 100 ms of clock offset (e1bd950, c1298cb) | Only between machines, and only for a link that a killed peer has reset. Tests cover both sides of the limit |
| No teardown is expected of a circuit built after a fault's end (31a2005, af27cf4, 37eb4f5, e9ee503) | The fault never hit that circuit. af27cf4 and 37eb4f5 made the checker stricter |
| A client's buffer counts as delivered (e4a8afe) | A client acknowledges on receipt, and a run ends with bytes in its buffer, as in a kernel's. The applications verify every byte as well |
| The checker excuses most exchanges of `fault-random` | Only flows whose own circuit a fault hit, until 500 ms after their recovery. P3 fails there all the same |

## Still weaker than the original or the promise

- `failover-mass` has 9,600 circuits instead of 10,000, since the load generator has 20,000 descriptors.
- A standby counts as intact only if all candidates are (6e1a9c4). The old rule blamed streams whose real standby had failed; the new one misses some stalls. Histories do not name the standby.
- That rule for a client's buffer also applies at a reset, whose history does not say which application caused it. Data before a server's reset is checked by the engine's and the end-to-end tests instead.
- P3 has no bound where packets are lost (`false-teardown`, `failover-no-fault:loss`, `saturated-path:lossy`) or another program fills the FIFO (`greedy-flow`). Where the uplink falls (`rate-change`, `degraded-relay`), a recovery time replaces it.
  The README names these exceptions. CI prints the P3 of `degraded-relay`: 23 and 158 ms.
- The overload benchmark measures refusals at 50 Mbit/s, and without the guard's pauses (d9d029a).
- An idle client may wake 60 times in 20 s, which is the target, instead of 54. It wakes 55 times.

## Fixes that had no test

We disabled each fix in today's code, and saw the test fail.

| Fix | Test |
|---|---|
| A false end of file after an exit's kill (45fafb6) | New: `a_destination_is_reset_if_its_socket_closes_right_after_the_handshake` |
| Eviction of healthy streams (102861a, a290474) | New: `stalled_and_new_streams_are_evicted_before_an_established_download` |
| A move to a dead standby (8cc1429) | New: `stalled_download_moves_only_to_a_standby_that_has_just_answered` |
| No probe in a pause of a bulk source (b7f5b40) | New: `receiver_notices_a_loss_during_a_pause_of_the_bulk_source` |
| Stall notices used up (6163023) | `both_ends_tear_down_within_five_seconds_of_a_chain_of_pauses` |
| No return after an unconfirmed move (28f267a) | `move_to_an_unmeasured_circuit_times_out_by_the_previous_round_trip` |
| The busy loop on a failed socket (2bfbfc1) | `zero_window_bounds_unsent_bytes_for_every_urgency` |

The panic of 2bfbfc1 is the exception. That controller has been replaced, and removing the new one's guard against an earlier time causes no panic, so we could not see a test fail.
`times_in_any_order_leave_every_result_usable` gives it 400,000 samples out of order. We added no tests for the fixes of delays and shares (52a428e, 357b22b, b120e2c, 0365f3b, fc8709c, ffaab11, 3a10e92).
