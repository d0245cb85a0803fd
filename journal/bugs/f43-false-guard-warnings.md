# F43: false guard warnings on machines that are short of CPU time

**Found by** the [run of 6,500 relays](../whole-network.md), with 7,341 warnings about honest guards.

**Reproduction.** 60 relays and 30 clients ran on two cores beside two busy loops. Every relay and client was also paused at random, for 1.5 s on average and up to 6 s, every 8, 30 or 100 s. Each client kept three streams open, and
opened one with new credentials about every 1.5 s. Every byte was checked.

| | Seconds | Streams | Failed or unfinished | False warnings |
|---|---|---|---|---|
| `6cee33f` | 200 | 4,103 | 0 | 11 |
| With the rule of four periods | 200 and 420 | 4,092 and 6,200 | 0 | 0 and 1 |
| With this fix | 420 | 7,144 | 0 | 0 |

**Cause.** A guard that is short of CPU time loses links, and reports a teardown for each circuit on them. The client seldom uses a middle twice, so no later success replaces that result. Five such results among 17 middles sufficed.
One warning against none proves little by itself. That warning was for 6 of 20; its log does not say that they were teardowns, but the pool's model gives such warnings from teardowns alone.

**Fix.** A teardown of a circuit counts like a [late handshake](f28-guard-selects-by-delay.md): it takes ten middles and 50%. Failed handshakes still take five and 30%.

**Tests.** `link_timeouts_of_an_overloaded_guard_give_no_warning` failed with 30 of 30 seeds before. `guard_that_tears_most_circuits_down_gets_a_warning` guards the other side.

**Cost.** A guard that tears down the circuits of fewer than half of the middles gets no warning.

**Not reproduced.** F43's 123 streams that their far end did not know, and its stream that never finished, did not occur in these runs, also not on `6cee33f`. That run had killed far ends, which would explain the first.
