# Many downloads fill a client's slow uplink

**Found by** an independent model's test of the fixes to traffic control. Without a fault or an upload, chat takes seconds beside 30 downloads on a line of 10 Mbit/s down and 512 kbit/s up,
or beside 8 with `bandwidth_rate = "128 kbit/s"`. The daemon before those fixes was worse. **Open.**

**Cause**, inferred from the code. Each download costs the uplink its TCP ACKs, `Credit` frames, and a whole cell for each acknowledgement or probe. All of these rank with chat.
[The limit on input](n-acks-exceed-bandwidth-rate.md) budgets only the ACKs, and only under `bandwidth_rate`.

**Attempt.** We lowered that limit from 20 to 8 times the ceiling. Two runs each, in virtual time:

| `slow-client-uplink:ceiling` | Chat's added p99 | Longest write wait |
|---|---|---|
| 20 times | Exchanges unfinished | 2.7, 3.1 s |
| 8 times | 85, 1,135 ms | 1.8, 1.8 s |

That keeps neither promise, halves the downloads, and does nothing for a slow line without the setting, so we did not keep it.

**Untried.** Lower the announced rate while low-rate cells wait for the uplink, and rank a download's credit as bulk.

**Test.** `slow-client-uplink.toml` is an expected failure.
