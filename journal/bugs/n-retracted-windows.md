# `tcp_shrink_window` cut pushed replies

**Found by** an independent test. On a host with `net.ipv4.tcp_shrink_window = 1`, an exit without the privilege cut up to 16% of the replies that servers pushed after a download, and then closed with unread input.
Every such server had a congestion window below ten segments. [An earlier attempt](../window-restoration.md#with-tcp_shrink_window) deferred reads, and gained nothing.

## Cause

Pacing assumes that an advertised window stays valid. With this setting, each ACK instead advertises the buffer's present free space, and the kernel drops a segment that then finds the window closed.
We captured 240 downloads of 20 to 140 kB at 50 Mbit/s, and compared each ACK's right edge with the highest before it. Segments were dropped in 70 downloads without the privilege, in 44 with it, and in 1 with the default setting.

We had known of the first cause only, which is why deferring reads could not help:

| What retracts the edge | By |
|---|--:|
| A window below a segment, or a sixteenth of the buffer, is advertised as 0 | Up to 3 kB |
| The exit shrinks the buffer at an answer's first segment, which otherwise only keeps the edge from advancing | 15 to 20 kB |
| Segments take more memory than the kernel has assumed, and it rounds each window down | 0.1 to 2 kB per flight |
| After one drop, each out-of-order segment takes memory without advancing the left edge. Its duplicate ACK retracts the rest of the flight | A segment each |

## Options

| Option | Verdict |
|---|---|
| Do not shrink the buffer at the first segment | Not built. It is the state before `f77a5916`, which cut 1 to 3% |
| Track the edge, and enlarge the buffer before each ACK that would retract it | Not built. The kernel sends duplicate and delayed ACKs by itself, and Linux 6.1 reports no advertised window |
| Let the helper reset the sysctl | It overrides the operator, and needs the privilege |
| **Connect with a window scale of 0** | Chosen. `tcp_select_window` retracts only if `rcv_wscale` is not 0, so all four causes end on every kernel |

The exit reads the sysctl before each connection to a paced server, and then limits `TCP_WINDOW_CLAMP` to 65,535 for the handshake. Everything else already had to work for servers that do not scale.

## Result

In real time on Linux 7.3, one run each. The first three ran at the same time on a loaded host.

| With the setting, of 480 pushed replies | Cut | Segments beyond the window | Servers with a congestion window below ten segments |
|---|--:|--:|--:|
| Before, without the privilege | 29 | 308 | 29 |
| Now, without it | 0 | 0 | 0 |
| Now, with it | 1 | 0 | 0 |
| Plain TCP | 3 | 0 | 3 |

In the one cut, the server had a window of 26 kB and a congestion window of 38 segments, but its own kernel had sent only six when it closed.
No requested reply or greeting was cut, of 120 in each mode. In virtual time on Linux 6.1 and 7.3, one seed each, `exit-downlink` and `staggered-wake` passed with the setting, and `used-wake` kept P4.

**Test.** `no_window_is_retracted_with_tcp_shrink_window`. Without the fix, the edge retreats twice.

**Cost.** On such a host, a server sends at most 64 kB per round trip: 10 MB from 100 ms away took 156 round trips instead of 30, on a line of 50 Mbit/s. We put data before speed, and `status` names the limit.
A connection that was opened before the operator enabled the setting keeps its scale, and so the bug. The timer that admits a retransmission into a full buffer stays for those.
