# Turns in writes that happen anyway

**Problem.** A write costs a busy relay 15 to 25 µs whatever its size. A link with a download got three kinds of them: its turn, a single cell from the progress floor shortly
before that turn, and heartbeats or credit in between. At an exit that was short of CPU, the floor's single cells used up every round, and bulk collapsed.

**Decision.** A write that has only control frames, or only cells of the floor, continues with the link's bulk if that is within one quantum of its turn. The flow pays for the bytes in virtual time as usual.

| Condition | Reason |
|---|---|
| The rate is at least 220 Mbit/s | The turn overdraws the pacer like the floor. On a slower line a turn is a cell or two, and that overdraft is milliseconds of FIFO |
| The write has no low-rate cell | It would share a TLS record with up to 16 kB of bulk |
| On a full line, virtual time would reach the flow within one round at its recent pace | The floor forgives a flow's lead. Beside young transfers of a high weight, every long download would otherwise get two quanta per floor interval, which is the whole line. We found this by reading, before the first run |
| The socket's window, the peer's rate, the CPU quota and the iteration's budget admit bulk | As for any turn |

| Gain by itself | Writes per second | CPU time, ns per byte | Added p99, ms |
|---|---|---|---|
| `busy-middle:symmetric` on an idle host, without | 15,900, 15,300 | 7.5, 7.4 | 4.8, 6.8 |
| With | 13,800 to 13,900 | 7.3, 7.0, 7.4 | 5.7, 6.2, 27.8 |
| 40% of that scenario on a busy host, with heartbeats every 0.35 s, without | 8,500, 8,500 | 12.4, 12.0 | |
| With | 6,900 | 11.4 | |

We had expected a quarter fewer writes and 6% less time. The heartbeats became half as frequent in the same period, so fewer of them are left to carry a turn, and the gain is 11% of the writes and about 3% of the time.
The run with 27.8 ms was not traced. Five more runs of the middle and the guard with early turns, and with the host's default TCP settings, added 4.1 to 6.8 ms. All of these had a [slow idle tail](busy-relay-time.md#where-exchanges-wait), which lowers the added p99.

**Young transfers keep their advantage.** At 300 Mbit/s, 60 clients fetched objects of 400 kB beside 600 long downloads, in three pairs of runs on a busy host. The median object took 3.3, 3.4 and 3.8 s without
early turns, and 3.4, 3.7 and 3.7 s with them. That mix saves no writes: 4,800 a second in both.

Slow lines do not reach the rule, but their unshaped clients can. In virtual time on Linux 6.12, with three seeds each, no check failed before or after:

| Median excess p99, ms | `home-relay` | `many-links` | `slow-client` | `symmetric-10` | `random` |
|---|--:|--:|--:|--:|--:|
| Before | 8.3 | 13.2 | 22.8 | 18.5 | 13.1 |
| With early turns and [prefetching](busy-relay-time.md) | 8.3 | 14.2 | 25.0 | 20.2 | 13.8 |

The ranges of the seeds overlap in each column, and goodput is within 1%.
