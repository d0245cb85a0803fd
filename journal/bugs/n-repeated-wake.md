# Streams that wake together a second time fill an exit's downlink

**Found by** an independent model's test of [the fix for F50](f50-mass-wake.md). Every 4 s, 50 streams fetch 40 kB each through a 10 Mbit/s downlink. The first time is harmless. Each later one
queues 100 ms in the exit's FIFO, and chat gains 148 to 186 ms at p99 (four runs). Spread over the 4 s, the same requests pass. The daemon before the fix added 167 and 216 ms.

We logged each request's release and each arrival at the exit. The cause that we had suspected was only one of four.

| Cause | Fix |
|---|---|
| An answer left its stream up to 17 kB of open window, and the overdue requests then left together | Streams that wake together share 0.3 s of the downlink, for their first 512 KiB |
| The answers took 2.5 s, so the next requests came after less than 2 s of idleness and were not held at all | A request after a pause is held whenever the previous answer exceeded 17 kB |
| Each answer's first 20 kB counted as low-rate, and got unpaced turns | In such a surge, an answer is bulk from three segments on |
| In half of the runs, four downloads kept 35 ms in the FIFO of an unmeasured exit. Their windows never closed, so no server confirmed the link's delay | The time until a window's edge is passed confirms it, from 10 ms on |

The first rule alone, with [windows that requests widen](f10-early-close-reply.md), added 440 to 730 ms.

| Chat's added p99, ms | Runs | |
|---|--:|--:|
| Before | 4 | 154 to 272 |
| After: five unused seeds, both kernels | 10 | 19 to 31 |
| After, in real time | 1 | 31 |

**What remains.** Streams that were opened one by one keep 17 kB each, which [a reply before a reset](f10-early-close-reply.md) needs. If more of them than the line carries in 0.7 s then get large answers at the
same instant, a queue forms. **This is open**, and no fix has been tried: smaller windows would cut replies, and a longer hold would break P4.

| Chat's added p99 behind 10 Mbit/s, ms; two virtual runs each | Started one by one | Started together |
|---|--:|--:|
| 80 streams fetch 20 kB, and later again at one instant | 413, 483 | 22, 23 |
| 18 silent streams start downloads, beside four others | 30, 37 | 17, 25 |
| The same on a line that was never loaded (`staggered-wake`) | 433, 463 | 132, 133 |

The last row measures only 3 s, so its p99 is nearly the maximum. It is no worse than before the rules above, and reached 684 ms with chat idle beforehand. We did not trace why so few streams suffice there.
That scenario and `streams_that_opened_sequentially_build_no_queue_when_they_wake_together`, whose model queues 446 ms, are expected failures.

**Tests.** `streams_that_wake_together_repeatedly_build_no_queue` and `a_window_that_never_closes_reports_its_delay` fail without the rules.

**Cost.** The downloads' longest gap is 0.68 to 0.75 s, against 0.60 to 0.71 s. A distant download that starts in a surge has a small window for its first 512 KiB.
