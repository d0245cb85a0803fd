# A far end could read the client's overload bit on any circuit

**Found by** an independent model's review, by reading. A web page can switch that bit, so an exit could link isolated sessions.

**Cause.** `DownlinkOverload` was limited to downloads, but a download was whatever the far end declared backlogged. Also, until a circuit had sent data, every acknowledgement counted as its first request.

**Fix.** The client counts received data in a leaky bucket (1 kB/s, 16 kB), and reports only while it holds over 8 kB. A first request needs an open, a move or data. The threat model lists what remains.

| `shared-jobs:separate`, virtual time, three or four seeds | Longest gap, s | Mbit/s |
|---|--:|--:|
| Before | 0.85 to 0.93 | 2.86 to 2.90 |
| The bucket alone | 0.85 to 0.93 | 2.74 to 2.85 |
| Only a circuit's first cell is its first request, no bucket | 1.0 to 1.3 | 2.65 to 2.75 |
| Both of these | 1.3 to 2.8 | 2.47 to 2.53 |
| **The bucket, and opens, moves or data** | 0.79 to 0.93 | 2.73 to 2.85 |

A stream's `is_transfer` was not used: a chat that is declared backlogged reaches its 16 KiB at any rate.

**Test.** `overload_is_reported_only_during_a_measured_download` fails without the bucket. No test covers the rule for acknowledgements. The cost is about 4% of that scenario's goodput.
