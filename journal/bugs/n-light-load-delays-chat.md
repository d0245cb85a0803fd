# Two fixes delayed chat at slow, lightly loaded exits

**Found by** two independent models' tests of those fixes.

## The uplink test for low-rate traffic

**How it showed.** With da695e8, [against chat that took up to 41 s](n-saturated-relay-admits-circuits.md), 80 kB/s of low-rate uploads at an unmeasured exit of 2 Mbit/s made chat take 260 to 570 ms instead of at most 57.
The same padding fell into scenarios' idle phase, and so raised the baseline of P3.

**Cause.** The test padded as fast as the pacer allowed, which starts at 4 Mbit/s and sends pulses of three times that. So it filled every line, however fast. Low-rate writes pass a drain, so the queue lasted.

**Fix.** This test's padding has its own rate. It rises within 2 s to three times the traffic, and pauses while the mean delay is 3 ms above its initial value.

| Virtual time | `light-load`: added p99, ms | `gradual-chat`: runs in which over 5% of the exchanges of the first 22 s took over 0.1 s |
|---|---|--:|
| Before | 113-148 (5 runs) | 2 of 12 |
| Only the rising rate | 48-121 (5) | Not computed |
| Padding to twice the traffic, after each 25% of growth, with pauses | 9-28 (12) | 4 of 12, with up to 41% |
| Pauses at 2 ms | 13-48 (12) | 2 of 12, with up to 40% |
| **The fix** | 16-45 (15) | 0 of 15 |

A smaller multiple only postpones the saturation to a load at which the queue no longer drains. Shorter pauses confirm the capacity less often, and the next test then meets such a load.

In the idle phase of `symmetric-50`, 15 to 29 exchanges were over 5 ms late before, and 0 to 2 with a rising rate (five runs each). Its added p99 went from -30 to -2 ms to 5 to 7 ms, so the check is as strict as it was.

**Tests.** `ramp_rises_to_its_rate_and_cancels_the_cells_that_are_due_during_an_added_delay` and `padding_ends_after_its_cell_count_although_unlimited_padding_preceded_it` cover the new parts.
The second fails if the count is ignored, but only `light-load` shows the delay. One of twelve further runs added 52 ms, so it stays among the expected failures.

**Cost.** The test takes 3 to 8 s instead of up to 5. In 3 of 15 runs of `gradual-chat` it confirmed no capacity, so the next one ran at twice the load.

## Three first flights (open)

With f5685c6, [against replies that were cut](f10-early-close-reply.md), three fetches of 14 kB at an idle exit of 1.5 Mbit/s raised chat's p99 from 17-37 to 67-73 ms (3 runs each).
`light-load:fetches`, at 1 Mbit/s, adds 377 to 394 ms (5 runs) and is an expected failure.

**Why it stays.** A server that closes with unread input discards what its window has not admitted, so the window must admit the whole reply before the exit knows its size. The server then sends it at once, into the downlink's FIFO.
At 1 Mbit/s, 14 kB take 112 ms, which is beyond P3. We measured the best that any spacing of the requests could reach, with one fetch instead of three: 85 to 91 ms in three of three runs.
Only a window below the reply meets P3, and that cut 16 of 16 replies before f5685c6. We keep the data. Spacing could still remove up to 0.3 s of the 0.4, but we did not implement it.
