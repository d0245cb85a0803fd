# A relay that chat had saturated kept admitting circuits

**Found by** an independent model's test of the core. Every 3 s a client opened a chat through one relay without `bandwidth_rate`, to twice its line. Up to 36 of 36 were admitted, and chat took 10 to 40 s.

**Causes.** `interactive_load` needs a capacity, and it had three gaps.

1. Only the number of circuits started an uplink test. The overload itself seldom confirms a capacity: low-rate writes pass a drain, so the queue never empties, and measurements disagree.
2. A confirmed capacity falls by 3% per queue, so it stayed ten times too high after a fall of the line.
3. An exit counted only its cells, and not its low-rate writes to servers. Symmetric chat then never reached 70%.

**First attempt.** A detector of present saturation: for two seconds, writes keep waiting, and the throughput equals the rate of the latest queue that several links shared. The 70% then apply to that throughput.
We rejected the simpler evidence of long waits on several links, which one peer with two connections could produce, and a long delay alone, which any other sender produces.
That admitted 15 where 12 fit, and chat still took 3 to 20 s: the evidence arrives when the line is full, and the client has two spare circuits.

**Fix.** The detector stays for cause 2, and does not apply to resumes and standbys. For cause 1, 64 kB/s of low-rate traffic start an uplink test, which must send four times that.
It counts sent bytes, because the estimate is no proof: pulses through a shaper's burst had raised it to 21 Mbit/s on a line of 5. Writes to servers now count.

Two corrections followed. Backlogged chats count as bulk for a while, so their share dipped below 70% and one more circuit got in every few seconds: on a full uplink, half the limit now applies for 20 s after an excess.
And the padding made `a_faulty_cell_closes_its_circuit_and_the_stream_resumes_intact` time out in 40 of 40 runs, probably because a delayed cell of the previous circuit took its fault. A relay with only loopback addresses has no uplink to test.

| The independent script | Before: admitted, final p90 | After |
|---|---|---|
| Unmeasured guard or middle, 2 Mbit/s | 18-36, 2.7-37 s (5 runs) | 11-12, 0.03-0.11 s (4) |
| Unmeasured middle, 5 Mbit/s | 22-30, 9-41 s (2) | 10-11, 0.07 s (2) |
| Unmeasured exit, 5 Mbit/s | 36, 5 s (1, with the first attempt) | 18, 0.07 s (2) |
| Fall from 20 to 10 Mbit/s | 34-35, 10-12 s (2) | 17-19, 0.05-2.4 s (2) |
| Fall to 5 | 36, 32 s (1) | 15-17, 28-32 s (2) |
| Fall to 2 | 36, 11-17 s (3) | 14-16, 0.75-22 s (4) |

In virtual time, `gradual-chat:slowed` refused nobody in 5 of 5 runs before, and 22 to 41 times in 5 of 5 after. The plain case refused nobody in 1 of 3 runs before, so it is a weak test of cause 1.

**Tests.** `gradual-chat` and its case `slowed`; `saturated_rate_follows_a_slower_line_at_once_and_expires_with_the_load`, `saturated_rate_replaces_an_unknown_or_outdated_capacity`, and against false refusals
`one_slow_peer_does_not_saturate_the_uplink` (seen to fail without the check for a shared queue) and `foreign_delay_neither_saturates_the_uplink_nor_replaces_its_estimate`.

`low_rate_load_includes_headers_and_an_exits_writes_to_servers` covers cause 3, and `saturated_rate_refuses_no_resume_or_standby` the exemption. Both fail with their logic disabled,
as do the first test above and `full_uplink_keeps_refusing_through_a_dip_of_its_low_rate_share`.

**Headers.** Our own traces of `gradual-chat` showed a fourth gap. The capacity includes packet headers, but the load did not, so for small cells 70% was a full line.
Each low-rate cell, and each such write to a server, now counts with the headers of a segment and an ACK. Chat of small cells is thus refused at a fifth less payload.

| `gradual-chat`, 12 runs each | Admitted of 30 | Exchanges over 0.1 s | Runs with late refusals |
|---|--:|--:|--:|
| Before these headers and [the gradual padding](n-light-load-delays-chat.md) | 24-29 | 3-59% | 5 of 5 other runs |
| After | 20-23 | At most 0.5% | 0; and 2 of 10 on a draft, with up to 13 ms |

**Cost.** An unmeasured relay pads once for each doubling of its low-rate traffic, and each hour, for up to 8 s. Its first version [delayed chat](n-light-load-delays-chat.md).
In `cold-burst`, the median refusal p99 rose from 1.5 ms (8 runs without this test, at most 16 ms) to 6 ms (9 runs, twice 21 and 36 ms).

**Open.** A line that falls after its measurement is found only when it is full, so a few circuits too many are admitted. The same holds, by reading, for an endpoint, which runs no such test.
Under chat alone the pacing rate can then stay ten times too high. Replacing it with the saturated throughput left chat at 2.5 to 23 s (3 runs), so we did not keep that.
Behind a policer without any queue, neither mechanism has evidence. In `slowed`, chat's median is still 0.6 s or more in 12 of 12 runs, and two of them tore down live circuits.

`gradual-chat:large-replies` admits 16 to 19 chats at a guard where about 13 fit, and they take up to 5 s. So did the code before the headers counted, and so does a single client, which rules out spare circuits.
In two traces, the estimate was within 12% of the line long before the first refusal. We suspect that the scattered delays of such replies keep it from being confirmed, and did not find a repair.
