# What each layer of the write path gains

`scenarios/slow-client.toml`: 30 clients saturate a 50 Mbit/s guard, and one more saturates its own 1 Mbit/s downlink.
Commit `d955c5c` with a temporary patch that turns layers off; one run of 20 s each, 4 vCPUs, cubic. The delay line was up
to 4.1 ms late at p99. Delays are added p50 / p99 in ms.

| Layers | Chat | Slow client's chat | Uplink FIFO p50 | Bulk, Mbit/s |
|---|---|---|---|---|
| None | 1,121 / 2,355 | 2,297 / 2,987 | 97 | 42.5 |
| Only the write limit | 312 / 585 | 393 / 716 | 98 | 42.3 |
| Only the in-flight cap | 70 / 87 | 150 / 185 | 14 | 41.1 |
| Only the pacer | 54 / 81 | 1,902 / 2,390 | 0.7 | 40.5 |
| Only priority | 1,200 / 2,755 | 7,462 / 14,550 | 97 | 42.4 |
| All but the write limit | 2.8 / 8.9 | 26 / 41 | 0.7 | 40.7 |
| All but the in-flight cap | 2.1 / 11 | 497 / 1,057 | 0.7 | 40.8 |
| All but the pacer | 27 / 35 | 39 / 60 | 13 | 41.2 |
| All but priority | 68 / 114 | 150 / 209 | 0.7 | 41.4 |
| **All** | 0.7 / 3.7 | 24 / 37 | 0.7 | 41.0 |

- Priority alone gains nothing: without a limit, no queue forms where it applies.
- The write limit, the idea that the design began with, gains nothing measurable in a steady state once the cap and the
  pacer exist. It stays because it alone bounds a socket whose peer has stopped or whose path loses packets.
- The cap alone does better than we expected, but with three segments per socket as its minimum it cannot scale: the design
  prototype measured 315 ms at 300 sockets.
- Together they cost 3.5% of the goodput.

## Bytes behind a zero window

When ten stopped servers read again, an exit's FIFO jumped to 55-61 ms at 30 Mbit/s, and added p99 was 49 to 134 ms in six runs. A
blocked flow stops counting as bulk, so each had received the interactive 16 KiB, which the kernel then sent unpaced. A zero window now
grants no such bytes: the FIFO reached 13-19 ms, and added p99 was 18 to 33 ms in four runs.

## The in-flight cap

The prototype used 1.25 x delivery rate x RTT. That grows a quarter per round trip, 6 s to fill 100 Mbit/s at 200 ms, and
yields to any delay that is not its own. We built a delay-based window instead. The hard part is telling whose queue it is.

| Rule | Result |
|---|---|
| Suspend the cap for 15 s if the delivery rate halves and the delay stays (`079b6a9`) | Fired behind the 1 Mbit/s client, where one round's rate is mostly noise: 485 / 1,095 ms, as with no cap |
| Double the cap for four round trips and compare the RTT, with exponential backoff (`9573003`) | 27 / 93 ms. But after two tests of its own queue, a socket waited up to a minute to notice a competitor: 38% use in the unit test |
| Test only after the cap has halved, and lower the reference after each negative test (`62352e1`) | 24 / 37 ms, and over 85% use |

### Demand just below the link rate

`testnet random --seed 102` has two 10 Mbit/s client downlinks at 53 ms, with jitter and short transfers. A trace showed the
cap at up to 228 segments on a path of 45: it grew whenever half of it was used, and the next transfer took all of it. The
uplink estimator's jitter margin, subtracted from the RTT, also hid the first 20 ms of queue from the growth rule.

| Rule | Downlink FIFO p99, ms | Added p99 of chat, ms |
|---|---|---|
| Grow while half of the cap is used (`6417650`) | 115, 143 | 89 |
| Grow while the rate needs 80% of the cap | 73, 48 | 45 |
| Cap = delivery rate x target RTT | 42, 72 | 70 |
| **Grow only in rounds that reach the cap, with the margin in the target** (`942e559`) | 31, 27 | 26 |

The product of rate and RTT was our attempt at a simpler cap, and was the steadiest on a full link. But it cuts to the
*average* rate whenever a burst raises the RTT, and one download at 200 ms and 1% loss spiralled down to 13 Mbit/s. It still
needed the test for foreign queues, so it was no shorter either.

On values that we had not tuned to (6 Mbit/s, an 800 ms FIFO, 70 ms with downloads and 30 ms with short transfers), the slow
client's added p99 is 19 and 26 ms at 98-100% use.
