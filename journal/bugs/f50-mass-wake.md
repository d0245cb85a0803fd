# F50: streams that wake together had gaps over 1 s, and delayed chat

**Found by** the release sweep. On the reworked rate controllers, 4 of 8 runs of `wake-all:symmetric-10` and `:symmetric-4` had gaps of
1.0-1.1 s, and a shortened run 1.37 s. `cold-wake` added 70-89 ms against a bound of 150, which is now the promised 50.

We logged every cell at every hop, and printed the path of the latest first bytes. The line is nearly full for 0.8 s with requests, receipts
and first windows alone, so each of these causes was enough.

| Cause | Fix |
|---|---|
| An idle circuit has no recent traffic and ranks first. At the client and the guard, chat waited behind all 300 requests | Circuits that wake beyond a quarter of the uplink rank with the floor for two cells |
| If the answer arrived while the request's receipt was still queued, the receipt counted as the transfer's first cell. The data then waited 450 ms, at each hop | Cells that were declared low-rate before a backlog stay so, and are no progress of the transfer |
| The exit sent a receipt marked as bulk while it held back half a window of data | A first answer is read at once |
| The first half of a least window was low-rate and took three cells. One stream with a 17 kB window got 23 kB more in unpaced turns | In a surge, an answer is bulk from half of its window, or from three segments in all |
| Uplink estimates fell by half when a downlink held a queue | [The floor keeps its rate](f49-many-links.md) |
| Running downloads got no turn for a second: requests took 97% of the exit's downlink, and woken streams' turns went first | A first window counts as service, and late turns get 6% |
| First cells led the floor by 450 ms, so running transfers waited up to 0.95 s at one hop | 250 ms |
| An idle link could keep four times its rate, and the requests overflowed the guard's FIFO | Twice. The FIFO still reaches about 100 ms |

A stale expiry time also voids a turn's charge, so that its bytes are [charged twice](../server-windows.md#open). We fixed that and [undid the fix](f53-busy-and-random-networks.md).
It has since been fixed again.

**Failed attempts.**

- The first rule, with a draft of the floor's rate, fixed `cold-wake`, and left `wake-all` at 1.04-1.32 s.
- Admitting a quarter of the wake-ups during a surge: escalation matched them byte for byte, so the guard still wrote most as low-rate.
- Not counting the first small service after a pause: 1.15-1.30 s in 7 of 8 runs at 10 Mbit/s, because some answers follow two receipts.
- Holding requests for 450 or 550 ms instead of 700: no clear gain, and the overdue ones put 100 ms into the exit's FIFO.
- 12% for late turns: first bytes at 4 Mbit/s took 0.84-1.03 s, against 0.78-0.95 s with 6% (8 and 4 runs).

**Tests.** `an_active_session_waits_for_few_of_the_circuits_that_wake_together`, `a_receipt_that_is_queued_before_a_transfer_is_not_its_first_cell`
and `running_downloads_move_during_a_surge_of_requests`. Each fails without its rule.
The other rules are covered only by the scenarios.

**Results**, in virtual time, with unused seeds on both kernels. `wake-all` ran until 3 s after the wake.

| Scenario | Seeds, runs | Before | After |
|---|--:|---|---|
| `wake-all:symmetric-10`, longest gap | 8, 16 | 906-1,071 ms | 793-892 ms |
| `wake-all:symmetric-4` | 8, 16 | 846-1,089 ms | 847-951 ms |
| `cold-wake`, added p99 | 3, 6 | 70-89 ms | 9-22 ms |
| `surge`, longest gap; added p99 | 6, 12 | 815-885; 17-25 ms | 780-827; 15-26 ms |

"Before" has four runs. Only the last two seeds of `wake-all` and `surge`, and none of `cold-wake`, ran after the expiry's fix was undone.
The margin at 4 Mbit/s is thin, and neither 20 seeds nor real time were run.

**Cost.** A keystroke after a pause of 2 s cannot be told from a surge, and waits with it, as before. `surge` moved 6-13 Mbit/s, against
about 10 in the release sweep.

## `cold-wake` is still open

After [the rules for repeated wake-ups](n-repeated-wake.md), five unused seeds on both kernels added 10 to 45 ms. One run had a gap of 1.03 s, and one refused 48 circuits with a p99 of 15 ms.
With only 6 s of load, where the p99 is nearly the maximum, 2 of 10 runs added over 50 ms, and one had a gap of 1.18 s.

The slow exchanges start within 60 ms of the wake, while the middle's FIFO holds 25 ms. Both long gaps came after the first byte. In those runs the middle's uplink fell to 38 and 56% for a moment,
and in another to 14% while the exit's was still full. So the next place to look is the rate of the link from the middle to the guard, and not the servers' windows. Nothing has been tried there.

## `wake-all:symmetric-4` is open again

A sweep of all scenarios found a gap of 1.04 s. Every long gap is a first byte's, and the exit's downlink is nearly full until the last one has passed.

| Linux 6.12, until 2 or 4 s after the wake | Longest gap, ms | Runs over 1 s |
|---|--:|--:|
| An earlier build of 0.3.0 | 855-1,115 | 1 of 10 |
| Now | 874-1,062 | 5 of 10 |
| Requests held for at most 550 ms | 988-1,084 | 8 of 10 |
| Answer windows of 0.25 s of the downlink instead of 0.5 | 941-1,099 | 4 of 9 |
| Unchanged, but 92 streams wake instead of 115 | 806-906 | 0 of 9 |

We did not find the change that added about 100 ms. Admitting a fifth fewer circuits on such a line should fix it, but would refuse part of this scenario's workload.
In three of the ten present runs, refusals also took 14 to 51 ms. Both checks are expected failures.

## The repair of those gaps

A sweep found gaps over 1 s in 5 of 8 runs of `wake-all:symmetric-4` at `509b4c9`, against none at `9feb52e` (Linux 6.1). We did not bisect it. We suspect `da251a4`:
with paced circuit requests, an exit knows of fewer circuits when it sizes the first windows.

On an unmeasured line, each circuit now counts twice against the initial windows. The same seeds then had 820 to 975 ms in 16 runs on both kernels.
Lowering the whole bound from 0.4 to 0.3 s also worked, but would take first flights from a single circuit's burst.

**Test.** `the_windows_of_circuits_that_arrive_sequentially_leave_room_for_the_later_ones`.

**Cost.** An unmeasured exit stops giving [additional first flights](f10-early-close-reply.md#the-fourth-repair-a-queue-per-circuit) at about 65 circuits instead of 130.
From about 40 circuits with unused streams, a first large answer takes one more round trip: the idle p99 of `symmetric-50` and `surge` is 115 ms instead of 75 to 78.
