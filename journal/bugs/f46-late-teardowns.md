# F46: teardowns later than 5 s

**Found by** the sweeps in [failover](../failover.md), and [the promise checks](../promise-check-failover.md). Overlapping faults took up to 6.2 s, and
`docs/failure.md` had been relaxed to 6 s. Figures are from virtual time.

## Causes and fixes

| Cause | Change | Test, seen to fail without it |
|---|---|---|
| A one-way cut lets one more heartbeat out. With two swallowed warnings, the timers added up to 6.2 s | A heartbeat every 0.4 s instead of 0.8, a warning after 0.55 s, and a timeout of 2.75 s. The sum is 4.8 s | `one_way_cut_and_two_swallowed_warnings_end_within_five_seconds` |
| A circuit without streams got one probe per notice, so it missed a fault whose notice was deferred | Every circuit gets three | `circuit_without_streams_is_probed_until_the_next_notice_can_arrive` |
| After a notice, a circuit waited four more round trips, and got the allowance of a slow link by its own round trip | It waits only for what a pause of 2 s needs | `long_path_of_ordinary_links_defers_no_teardown_beyond_five_seconds` |

`fault-chain` and `fault-chain-one-way` took at most 3.7 s in 20 runs each. We could not script the one-way chain so that the old timers failed it: in 18 tries
the cut relay's own notice still got out. That cause is therefore shown by the arithmetic alone.

## What the fix broke

An independent model's test of the change found the second and third.

| New bug | Cause | Repair |
|---|---|---|
| Opens failed in 5 of 10 runs of `fault-random-moves`, because a guard held 400 circuits for 50 streams | Each probe restarted the 3 s for which a released circuit lingers | Only streams' cells do. None failed in the same ten runs, but 2 failed in a later one. `probes_do_not_prolong_a_released_circuit_at_a_client` |
| A pause of 0.6 s moved every idle stream of a relay | [Its own entry](n-idle-streams-after-pause.md) | |
| A pause of 2 s tore slow transfers down | The attempt below | Undone |

## Fixed: cells that a relay has queued

Any cell restarts an end's wait. If a relay's queue outlasts a second fault that swallows the `Destroy`, the teardown is late: 5.5 s in `fault-behind-queue`. On a path of
1.2 s the same two faults take 5.2 s.

We let a cell defer the deadline only briefly after a notice:

| A cell defers it by | Late teardowns | False teardowns |
|---|---|---|
| 1 s | None in 18 random-fault runs; at most 4.7 s | In 5 of 10 runs of `fault-random-moves` |
| 2.05 s | 5.4 s in 1 of 10 runs, and 5.2 to 5.4 s behind a queue | None there, but 15 after three pauses of 2 s beside slow duplex streams, whose usual gaps add to the pause |
| 2.8 s, as before | 5.5 s behind a queue | None in those |

To an end, a late receipt followed by a pause looks the same as a queue followed by a second fault. One ordinary pause is likelier than two faults, and streams move long before either teardown, so we went back.

After that, 526 random faults in six runs had teardowns of at most 4.4 s, and no false one.

**The fix is at the relays.** The sum arises because a relay can fail just before its own link's timeout, and its neighbour then starts from zero. So it now sends a `TimeoutWarning` when the heartbeat is 1.8 s old, and withdraws it on recovery.
The neighbour tears the circuit down 2.75 s later, but only if the sender has fallen silent too. A slow link or a single pause therefore cannot trigger it.

We rejected a shorter link timeout (2.4 s would need three times the heartbeats), and the stall notice as the warning: it is never withdrawn, so any short stall would shorten the next tolerated pause.

| `fault-behind-queue` | Runs | Longest teardown of each, s |
|---|---|---|
| Before | 8 | 5.1 to 5.5 |
| After, 20 new seeds on both kernels | 40 | At most 4.74 |
| After, real time | 3 | At most 4.68 |

`timeouts_of_two_relays_that_fail_in_turn_end_within_five_seconds` fails without the warning, and `withdrawn_timeout_warning_does_not_shorten_the_next_tolerated_pause` without its withdrawal.
The teardown has the reason `neighbor`, which the history checker does not test for falseness. With `probe_timeout` it reported 32 false ones in 40 runs, because it takes that reason's node for an end, and looked for faults on one side only.

The margin is about 0.3 s, so by calculation a path of over 1 s can still exceed 5 s. The frame is one more signal that crosses a middle.

## Open: short faults that delay the last cell

`fault-random-moves` exceeded 5 s after the changes for [the slow client](n-slow-client-uplink.md), but they are not the cause. With 60 s of seeds 7011 and 7012, the daemon before them took 5.1 and 5.4 s in two of four runs.
After them, seed 7011 took 4.8 and 5.5 s.

All three late teardowns were a far end's probe timeout after a long fault of the client. The guard timed out by 2.9 s, but four to six short faults on the same circuit held up its `Destroy`. One trace:

| Seconds | Event |
|---|---|
| -0.7 to 0.3 | The guard is cut off |
| 0 | The client is paused |
| 0.6 to 1.9, 2.0 to 2.5 | The exit is cut off, then the middle |
| 2.7 | The client's last cell reaches the exit, and restarts its wait of 2.8 s |
| 3.4 to 4.4 | The middle tears the circuit down, but is cut off again |
| 5.5 | The exit times out |

So TCP's retransmissions act like the queue above. Cells are logged only in samples, so for the other two we infer a late cell or notice from the time of the teardown.

**A failed attempt.** On a circuit without bulk, a cell that arrived long after an unanswered probe deferred the teardown by only 2.05 s. That spares the slow transfers which the earlier attempt broke.
But two of the three traces were transfers. Two of six runs still took 5.1 and 5.8 s, and another had a false teardown, against none in the six runs above. We discarded it.

Untried: cells state when they were sent, as heartbeats do, so that an old one defers nothing. `fault-random-moves` and `queued_cells_defer_no_teardown_beyond_five_seconds` are the expected failures.

## Cost

Twice the heartbeats: by calculation 3.3 kbit/s on each idle link with circuits, and more wake-ups of an idle client. [The busy middle](f53-busy-and-random-networks.md), which is short of CPU, moved a quarter to a third less in single runs. A link survives 2.75 s of silence instead of 2.95. Stall notices may come every 3 s instead of 4.

## Fixed: deadlines

[Deadlines](../teardown-deadlines.md) replace the notices and their probes between new nodes. `queued_cells_defer_no_teardown_beyond_five_seconds` is now a test of whole engines, since an end alone cannot meet it.
