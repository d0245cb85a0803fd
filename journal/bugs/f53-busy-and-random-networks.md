# F53: gaps on busy relays, distant links and random networks

**Found by** the release sweep of 0.2.0. The reworked rate controllers and the fixes of [F49](f49-many-links.md) and [F50](f50-mass-wake.md) apply here too.

| Scenario, virtual time, both kernels | Runs | Result |
|---|--:|---|
| `random`, 6 unused seeds | 12 | Gaps up to 0.69 s, and at most 19 ms added |
| `slow-relays`, before those two fixes | 4 | 0.54 s; 24 ms |
| `failover-no-fault:jitter`, likewise | 4 | 0.41 s; 12 ms |
| `distant-links`, likewise | 4 | One gap of 1.05 s |

Twelve runs cannot show that the 5 of 200 random networks which broke P3 in the last sweep are fixed.

**The gap of `distant-links` was the scenario's.** It had no warm-up, so its first download asked for its stream and started in the same instant. The history shows the
stream open after 0.82 s, and its first byte 0.23 s later. P4 is about open circuits, and the other scenarios open their transfers in advance. This one now has a warm-up of 2 s, in which
only the probes send. Its longest gap was then 0.26-0.43 s in eight runs.

**`distant-links` was at the bound of P3.**

| Build | Probes' added p99, ms | Runs over 50 |
|---|---|--:|
| Before these fixes, without the warm-up | 40-49 | 0 of 4 |
| With them, and with a turn's stale expiry fixed | 47-60 | 2 of 4 |
| The same, without the wake-up limit and the floor's rate | 48-56 | 3 of 4 |
| Without six of the new rules, among them the expiry's | 39-51 | 1 of 4 |
| Without only the expiry's, as kept | 42-63 | 2 of 8 |

Charging some bytes twice seems to leave the exit's downlink slack that P3 needs here. The evidence is weak, but that bug costs only goodput, so we undid its fix.

We then traced the slow probes. Most met 15 to 34 ms in the exit's downlink, twice: unpaced answers arrive in bursts, and a line that is 94% full drains them slowly. Others were held at the exit for up to 112 ms,
because their stream had been idle for 2 s.

| Each row adds to the one above | Runs | Added p99, ms | Mbit/s |
|---|--:|--:|--:|
| Before | 4 | 44-56 | 3.3-3.5 |
| Turns leave the rate of low-rate answers unused once more, up to 10% and 60 kB/s; the expiry is fixed | 8 | 33-47, and once 66 | 2.9-3.2 |
| After a small answer, a request is held only in a surge | 20 | 24-49.8 | 2.9-3.3 |
| The same in real time | 1 | 41 | 3.3 |

The 20 runs are ten unused seeds on both kernels. The margin is too thin for `must_pass`. Clearing the stale expiry left unused charges uncounted, so a turn now restarts it.
`an_interactive_request_is_held_only_in_a_surge` fails without its rule, and `the_expiry_of_an_earlier_charge_leaves_that_of_the_next_turn` passes. Only the scenario covers the unused rate.

### A regression: one request counted as a surge

A sweep before the release added 55 to 178 ms in six of ten runs, against one failure in 21 before. We first suspected the uplink's new test for a queue per flow, but the delay remained without it.

**Cause.** The slow probes met no queue, so we logged each held request. Since `7e30388`, a stream that opens alone gets a window of 16,896 bytes. At 5 Mbit/s, one such window fills the allowance of 35 ms
for requests that skip the queue. So single chat requests, and the probes just after them, were held again: 140 to 211 requests a run, of which 66 were first requests.
That commit also meant to exempt streams with a small last answer from a charge of their whole window, but read the answer's size after it had been reset.

**Fix.** The allowance covers two such windows, up to 70 ms of the line, and the size is read first.

| Nine runs each, Linux 6.1 | Runs that fail P3 | Loaded p99 over each flow's idle median, ms | Slowest probe, ms |
|---|--:|--:|--:|
| `9feb52e` | 0 | 31-59 | 319 |
| `7bc9ccb`, before the regression | 0 | 30-57 | 712 |
| `61f8337` | 3 | 40-311 | 706 |
| `707a2dd` | See below | 33-86 | 724 |
| The size read first, and each request counted as a small window | See below | 36-56 | 112 |
| **The fix** | 0 | 30-47 | 137 |
| The fix on Linux 6.12, with other seeds | 0 | 35-43 | 124 |

Counting small windows would let four times as many requests of a real surge pass, so we did not keep it. We ran nothing in real time.

**The scenario's own figure is now too low.** By `707a2dd`, a few probes' first answers take an extra round trip, probably because `100cc97` gives more streams the least window.
That raises the idle p99, which the check subtracts, from about 8 ms to 14-377, so the added delay is often negative. The table's third column does not subtract it.

**Tests.** `a_single_interactive_request_is_no_surge_on_a_slow_downlink` and `requests_after_small_answers_are_not_charged_their_whole_windows` both fail without the fix.

**Cost.** Below 8 Mbit/s, chats that become downloads together can queue up to 35 ms more, by calculation. In three runs each, `wake-all:symmetric-4` and `repeated-wake` passed, and `staggered-wake` added 49 to 66 ms instead of 113 to 117.

**A held request could wait for 0.7 s**, which was [fixed later](n-held-request-starves.md). In some runs, from about 20 s into the load, the pacer of turns admits no request until its timeout. Single probes of `9feb52e` had the same delay. We did not find what keeps the pacer in debt.
A stream's first request is always held. With the chats starting 28 s into the load, on the draft that counted small windows, eight first requests waited over 40 ms, and up to 693, in one of six runs.
The scenario's P3 stays an expected failure, but it covers only the probes, which are now rarely held.

## The busy relays

One real-time run each, with 8 s of load, on a host where one core cannot fill their line.

| | Chat's p99, ms (idle median 42) | Longest gap, s | Goodput, Mbit/s |
|---|--:|--:|--:|
| `busy-middle:symmetric`, `2c2ac9e` | 57 | 0.78 | 644 |
| With [F44](f44-upload-behind-download.md) and [the doubled heartbeats](f46-late-teardowns.md) | 72 | 0.88 | 421 |
| With all fixes | 62 | 0.75 | 475 |
| `busy-exit:symmetric`, `2c2ac9e` | Most exchanges unfinished | 1.14 | 13 |

The first two rows shared the host. The middle kept both promises here, but had missed them in the release sweep. The exit collapses on this host, and in a run with the fixes it also refused streams for memory.
`.ci/run` reports both. The network of 640 relays was not run again.

### The exit's collapse was the daemon's

We first suspected the emulation, whose delay line ran 14 ms late. A tenth of the scenario passed in virtual time, which pointed to CPU. But the collapse also came on a quiet host with a valid emulation.
A log of both estimates, the waiting turns and the memory, five times a second, and `ss` in the relay's namespace showed three faults.

| Evidence | Cause | Fix and test |
|---|---|---|
| Input was twice the output. Kernel buffers held 738 MB, and hundreds of downloads were evicted | After one late refill, each turn announces half a window beyond the unread bytes. Without spare memory the turn then reads nothing, and the next announces more | One announcement until the buffer has been emptied. `turns_that_read_nothing_do_not_accumulate_half_windows` |
| On an idle line, servers were limited to 20 to 200 Mbit/s by a constant delay of exactly one round trip | A window that grows from the least size was timed until more bytes had arrived than Linux had advertised | Time only the advertised part. `the_growth_of_the_least_window_is_no_queueing_delay` |
| Up to 9,000 streams waited for turns, and one core read 110 Mbit/s | A round is divided among the waiting streams, so turns shrank to a segment, at nearly the same CPU cost each. The worker's own lateness passed for the servers' delay, which shrank them too | A late worker keeps turns of up to 17 kB, and subtracts its lateness. The two `a_worker_that_is_short_of_cpu` tests, which fail with those two changes disabled |

Each variant below has the first two fixes, and six runs: three with one CPU for the relay, and three in which another process took a quarter of it. A collapse is under 20 Mbit/s of downloads.

| Variant | Collapses | Chat's p99 on a whole CPU, ms |
|---|--:|--:|
| No further change | 3 | 96 to unfinished |
| A write round that grows with the arrivals, against receive livelock | 5 | 853 to unfinished |
| That, and the lateness subtracted | 2 | 184 to unfinished |
| Those, and turns of 0.1 ms of the line at least | 0 | 487-495 |
| Only turns of 0.3 ms while the worker is late | 0; once 58 Mbit/s | 97-177 |
| **Those turns, and the lateness subtracted** | 0 | 63-86 |
| The same, with a quarter of that growth of the round | 0 | 61-168 |

Allowing only two turns per iteration while writes wait was worse still (868 ms, one run): it moves the backlog to where it costs most.

| Six runs each, one CPU, 8 s of load | Added p99, ms | Longest gap, s | Downloads, Mbit/s | Runs with refusals |
|---|--:|--:|--:|--:|
| Exit, 0.2.0 | Up to 15, once 1,012 | 0.49-0.93 | 325-487 | 1 |
| Exit, `47139ff` | Up to 4 | 0.54-0.73 | 162-482 | 0 |
| Middle, 0.2.0 | 8-252 | 1.03-1.28 where no download was refused | 628-722 | 3 |
| Middle, `47139ff` | 26-37, once 59 | 0.79-0.98, once 1.20 | 634-696 | 0 |

So the collapse was a regression since 0.2.0. All six of that release's exit runs, and three of ours, missed an emulation target. The exit's idle p99 is 103 to 121 ms, because first answers meet the least window, and that flatters its added delay.

**Open.** The middle is at both bounds, and we did not trace it. One more exit run had a gap of 1.1 s. With three quarters of a CPU, the exit refuses new circuits and keeps gaps under 0.7 s, but chat's p99 was 124 ms, 146 ms and 6 s.
Admission cannot foresee the CPU time that idle circuits will need when they wake.
