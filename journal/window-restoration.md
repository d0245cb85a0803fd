# Restoring the window of a silent server

## Problem

[Window leases](window-leases.md) narrow a window below a first flight in a surge, and during a download on a full line. It stayed narrow until the server sent something.
A server that then wrote 12 kB and closed with unread input lost the rest ([F10](bugs/f10-early-close-reply.md)). An independent test showed it, at 10 Mbit/s with a server 20 ms away.

| Cut replies, in real time on Linux 7.3 | Plain TCP | Before | Now, with the privilege | Now, without |
|---|--:|--:|--:|--:|
| 120 long polls sent together | 0 | 115 | 0 | 0 |
| 10 downloads of 300 kB, and 12 kB pushed seconds later | 0 | 8 to 10 | 0 | 0 |
| 30 downloads of 100 kB, and the same | 2 | 30 | 0 | 0 |
| 30 long polls on unused streams, among 150 downloads | 5 | Not run | 0 | Not run |
| 180 replies requested together | 168 | Not run | 0 | Not run |
| 30 prompt replies among 150 downloads | 29 | Not run | 29 | Not run |

Each figure is one run. The last row is the price of P4: the first flights of 180 streams take over 2 s of that line, and nothing tells a reply from a download before its request has left.

## What Linux offers

We read `net/ipv4` of 6.1, 6.12 and 7.3 for every path that sends a bare ACK.

| Way to announce a window | Verdict |
|---|---|
| A keepalive probe, or the probe at the end of repair mode | Its sequence number is old, so a Linux server discards it before it reads the window |
| `TCP_QUICKACK` | Only while an ACK is pending |
| A read, or a peek, that returns data | Only if the window doubles, and never beyond `rcv_ssthresh`. A stream that has received nothing has no such data |
| A socket filter that hides the server's ACK, so that the request is repeated | On paper: a timeout repeats the first segment, whose window the server ignores (`snd_wl1`) |
| A forged ACK from a raw socket | On paper: it needs `CAP_NET_RAW`, and FreeBSD requires valid timestamps |
| **A challenge ACK** (RFC 5961) | Works. A socket with `IP_TRANSPARENT` takes the server's address and connects to the exit's socket over loopback. The kernel answers the SYN with a true ACK, and routes that to the server |

Since 7.1, `SO_RCVBUF` lowers `rcv_ssthresh`. Only arriving data raises it, or a rise of the clamp after `TCP_REPAIR_WINDOW` has raised `rcv_wnd`. So a buffer that has shrunk is lost to an exit without the privilege.

## Decision

**A window falls below a first flight only by a method that can be undone.**

- With the privilege, the buffer shrinks as before, and a challenge ACK restores it. The helper also needs `CAP_NET_BIND_SERVICE` now, to bind port 443. The exit checks that the SYN has arrived, since a firewall may drop it as invalid.
- Without it, the buffer never shrinks below 18 kB of window. The exit leaves forwarded bytes in it, and opens a small window by enlarging the buffer and peeking. Reading them restores the window.
- Windows are withdrawn only once most of a burst's first answers have filled a first flight. Long polls and short replies are therefore never a surge by themselves.

We did not retain bytes in both modes. Linux closes a window below a sixteenth of the buffer, so 40 to 60 kB of retained bytes make the least window 2 to 5 kB, and `wake-all` has no margin for that.
Keeping every window at a first flight would have been simpler, but by calculation P4 then ends at 40 to 80 downloads per 10 Mbit/s.

## Steps, and wrong guesses

The middle column is from an exit without the privilege, after groups of 30 simultaneous downloads at 20 and 50 Mbit/s. The gap is from virtual time on 6.1 and 7.3, with 0.92 to 1.10 s before.

| Step | Cut, of 260 | Longest gap of `wake-all:symmetric-10` |
|---|--:|--:|
| Both methods, restoring after 0.25 s. A window between 7 and 14 kB is doubled by the read | 4 of 130 | 1.06 to 2.5 s |
| Such a window is tripled instead, to allow for a wrong estimate | 17 | 1.16 to 1.67 s |
| It is announced with the pending ACK; a withdrawn window is restored only after 1 s | 0 | 0.88 to 1.16 s |

**The estimate was not the fault.** `ss` showed windows of 11.5 kB in buffers that held 29 kB, with an `rcv_ssthresh` of 21 kB. No buffer size lets a read double such a window.
But Linux delays an ACK that would lower the window, unless it is in quick-ACK mode. So the exit turns that mode off, and enlarges the buffer before it sends the ACK for a short segment.

**An overflow lowers `rcv_ssthresh` too**, to two segments, on every kernel. A segment that arrived while retained bytes were being discarded did that to about 1 stream of 60, and a full buffer never raises it again.
The exit now reads it from `TCP_INFO`, and opens a whole window while it is low.

**A lost segment looks like a silent server.** A surge overflows the FIFO a little. Restoring after 0.25 s gave 15 to 25 servers that waited for their retransmission timeout 35 kB each.

**The pending ACK was the wrong tool for an exit with the privilege.** It left 1 window of 260 at 12.3 kB, since a peek had acknowledged a segment that arrived after the count. A message that ends in a full segment also escaped it.
And the larger buffers raised the added p99 of `repeated-wake` on Linux 7.3 from 26 to 55 ms; with only that rule off it was 33 (one seed each).
Such an exit now reads `tcpi_rcv_wnd` once the server is silent, and sends a challenge if that is below a first flight or unknown. Any other counts again just before the ACK, and on an idle line takes every segment for the last.

| Windows below a first flight, seconds after an answer, at 20 and 200 Mbit/s | With the privilege | Without |
|---|--:|--:|
| 300 answers of 3 to 110 kB, in turn and 30 at once | 0 | 0 |
| 120 answers of whole segments, in turn | 0 | 0; 3 before the rule for an idle line |
| 60 answers of whole segments, 30 at once | 0 | 2, of which one cut its reply |

## Cost

- Simultaneous requests with answers below 14 kB wait for the line in both modes. The last of 180 answers of 12 kB at 10 Mbit/s began after 3.3 s.
- A surge spends one or two whole windows on finding out that it is one: 30 to 60 ms at 10 Mbit/s.
- Without the privilege, a turn of over 7 kB opens 18 kB. In the unit model at 20 Mbit/s, a near server beside distant ones queues 39 ms instead of 18 to 22.
  A circuit that slows to 2 kB/s gets one such window more, so its server then delivers 36% of that rate for 20 s. Three unit tests of such precision now run with the privilege,
  and the kernel test of small openings allows up to 14 kB instead of 4 to 10.

## Replies that were still cut

An exit without the privilege still cut some pushed replies. A later test, on an exit that had measured its line and with a load average of 50 on the host, found two causes. Each row is one run at each of 50, 100 and 200 Mbit/s.

| Build | Cut after 360 simultaneous downloads | Narrow after 120 short messages of whole segments | Gap of `staggered-wake` |
|---|--:|--:|--:|
| As above | 5 | 12 | 0.66 to 0.73 s |
| Widen after any 10 ms of silence (only downloads of whole segments, and at 20, 50 and 200 Mbit/s) | 5 | 17 | 1.1 s to over 2 s, in 12 of 12 runs |
| Do that only within the first flight. Shrink only behind a closed window and never below 36 kB, and discard retained bytes in every turn | 15 | 0 | 0.74 to 0.77 s |
| Discard them rarely again, and delay a turn by two segments' time | 6 | 0 | Not run |

- **A message of whole segments** looks like a server that waits for an ACK. Widening after every silence feeds itself, since each flight ends in one, and no window ever closes. We kept the rule only within the first flight.
  It lowers the use of the line in the unit test of long-closed windows to 90% without the privilege, so that test's limit is 88% there.
- **`rcv_ssthresh` falls to 3 to 13 kB near the end of a download**, with the counter `PruneCalled` rising in earlier runs. We guessed at a segment that arrives while the buffer is smaller than its content, but neither guard against that helped, so both were dropped.
  An exit with the privilege checks that threshold after every transfer.

### The cause of the low `rcv_ssthresh`

We logged the window, the threshold, the buffer's size and its content at every call, and printed the last calls when the threshold fell. It fell at ordinary arrivals, without a change of the size.
Linux fixes the ratio of window to memory at one early segment, here 0.66. Later segments that it merges less well had 0.52 to 0.57, so **a server that only fills the advertised window overflows the buffer**.
One buffer of 102,544 bytes held 104,192 while 9 kB of its window had yet to arrive. No rule about when to shrink can prevent that, and a larger buffer only advertises more.

`tcp_clamp_window` handles the overflow. It enlarges an unlocked buffer to its content, and otherwise sets the threshold to two segments. The few segments that follow raise that to the 3 to 13 kB that we saw.
**So an exit without the privilege now locks the buffer only during a read**, which is where autotuning happens. Unpaced buffers already worked that way.

| One binary, both variants at the same time, at each of 50, 100 and 200 Mbit/s, on Linux 7.3 | Cut, of 540 | Falls of the threshold below a first flight | Narrow windows | `PruneCalled` |
|---|--:|--:|--:|--:|
| Locked | 19 | 56 | 26 | 57 |
| Unlocked between reads | 0 | 0 | 1 | 54 |

The six networks shared four cores, which explains the higher count of the locked variant.
The final build, without the log, cut 2 of 540. Both downloads had ended in a full segment.

It costs two system calls for each read, and one for each arrival. By the kernel's source, recent versions also enlarge an unlocked buffer for out-of-order segments, and tiny segments are no longer collapsed before the buffer reaches `tcp_rmem`.
Both are as in plain TCP, and neither was measured. The exit reads the size at each arrival, so its next turn shrinks the buffer again. An exit with the privilege keeps the lock.

### A download that ends in a full segment

On a loaded line, its last ACK can leave a window of 7 to 14 kB, and a read announces 18 kB only to a window below 9 kB. The exit cannot keep a window out of that range, because the server decides how much of it to use.
But without overflows, `rcv_ssthresh` was at least twice such a window in 6 of 7 cases. So a turn now doubles the window that `tcpi_rcv_wnd` reports, if the threshold allows it. That opens at most 29 kB instead of 18.

| Downloads of whole segments only, measured in the same way | Cut, of 540 | Narrow windows |
|---|--:|--:|
| Unlocked between reads | 2 | 4 |
| And doubled by the turn | 0 | 1 |

These counts are too small to prove a rate. The kernel test `a_window_is_doubled_after_a_full_segment` shows the mechanism.
With both changes, `staggered-wake` without the privilege has a longest gap of 0.72 to 0.77 s and an added p99 of 12 to 22 ms (six seeds on each of 6.12 and 7.3).

## Two first flights

That left a window of 9 to 14 kB wherever `rcv_ssthresh` was below twice its size, and on every kernel that does not report the window. Each repair so far had guessed when a message ends, so each left a case.
We searched the kernel again for an unprivileged ACK.

| Option | Verdict |
|---|---|
| `SO_RESERVE_MEM`, then a lower and a higher clamp, which raises `rcv_ssthresh` | Not built. It needs a memory cgroup that accounts sockets; our development host returns `EOPNOTSUPP` |
| A challenge from an `IPV6_FREEBIND` socket | On paper: IPv6 only |
| Raise `rcv_ssthresh` in a later turn | On paper: streams that end before that turn keep the bug, and both mechanisms stay |
| **Keep `rcv_ssthresh` at two first flights from the handshake on** | Chosen. Any window below a first flight can then be doubled, wherever the message has ended |

It deletes the three rules that guessed: the widening before a pending ACK, its wait of 10 ms, and the turn that doubled the reported window.

| Step | `staggered-wake` without the privilege: added p99; longest gap | Unit model |
|---|--:|---|
| Before (Linux 7.3, two seeds) | 15, 19 ms; 0.75 s | |
| A buffer of 60 kB throughout | 36, 43 ms; **1.05, 1.10 s** | Requests waited longer on a slow line, until their lease was 36 kB again |
| It shrinks to 36 kB at an answer's first segment (one seed on 6.1, 6.12, 7.3) | 40, 19, 25 ms; 0.75 s on 6.12 | 62 ms of queue when answers of 40 kB wake together |
| And it regrows turn by turn, through `SO_RCVLOWAT` | 40, 18, 18 ms; 0.78 s or less | All tests pass with their earlier limits |

- **The second row fails P4** because merged segments have almost no overhead: a buffer of 60 kB takes 56 kB without a read, and 18 streams then need over a second.
- **A smaller buffer need not lose the threshold.** `SO_RCVBUF` lowers it, but a rising `TCP_WINDOW_CLAMP` sets it back to the window of the latest ACK, which at the first segment is still 30 kB.
  Shrinking before the request would be simpler, but Linux lowers the threshold again when it measures its overhead on the first full segment, and the exit would have to undo that within 40 ms.
- In the third row the first turn jumped back to 60 kB. An answer of 40 kB used a sixth of that lease, and the budget made up for the unused part by overshooting.

The script pushes a reply of 14,000 bytes 5 s after a download of 20 to 140 kB has left the server, in groups of 30, at 30 and 60 Mbit/s. Two thirds of the downloads end in a full segment.
It ran in real time, on a host with a load average near 100. From the third row on, the server logged its window and its congestion window before each push.

| Build | Cut | By a narrow window | By a congestion window below ten segments |
|---|--:|--:|--:|
| Before | 5 of 2,880 | Not logged | Not logged |
| A buffer of 60 kB throughout | 0 of 3,360 | 0 | 0 |
| Shrunk to 36 kB, as in `f77a5916` | 11 of 1,920, and 8 in an unlogged run | 3 | 8 |
| Shrunk to 45 kB | 4 of 1,440 | 2 | 2 |
| **Shrunk to 36 kB, and not locked for peeks** | 4 of 1,920 | **0** | 4 |
| Plain TCP, at 30 Mbit/s | 101 of 480 | Not counted | About half |

**Shrinking made it worse at first**, and we had landed it on the strength of the kernel test and the scenario. A window of 30 kB routinely overflows 36 kB of memory, and each peek locked the buffer, on that host for milliseconds.
An overflow at that moment drops a segment and lowers the threshold. We first blamed the size, but 45 kB did not help. A peek advances nothing that autotuning counts, so it needs no lock while the buffer is that small.

The remaining cuts followed four or five retransmissions, which had left the server a small congestion window. That cuts plain TCP's replies too. We did not find out whether the FIFO or the exit dropped those segments.
The buffer of 60 kB had no cut at all, but it breaks P4 for 18 streams, so it was not kept.

Counts this small prove little, so the argument rests on the kernel test `every_window_below_a_first_flight_is_restored_without_the_privilege`. It replaces the expected failure, which had the same ending with a threshold of 18 kB.
A first version of the script closed 5 s after its last write, before slow downloads had left the server, and so cut 56 and 70 of 480 with either build.

The price is 24 kB more of retained bytes for each narrowed stream, and a turn of over 18 kB opens 30.

### With `tcp_shrink_window`

An independent test found that the larger buffer made this setting worse. Linux then retracts any window below a sixteenth of the buffer, and drops the segments that are under way.

| Cut of 480, without the privilege, at 50 Mbit/s | Cut | Segments dropped beyond the window |
|---|--:|--:|
| Before | 7 | 135 |
| Two first flights, two runs | 36, 15 | 601; not kept |
| And no read or ACK for three or eight segment times after an arrival at a nearly full buffer | 12, 11 | Not kept |
| Plain TCP | 34, 36 | |

Every cut had a small congestion window, and none a narrow window. The deferral ran beside the run with 15, so its gain is within the noise, and we dropped it.
Later independent runs cut 16 and 38 of 240, and 1 and 7 with the privilege. A window scale of 0 [has since ended that](bugs/n-retracted-windows.md).

## Remaining risks

We have seen none of these.

- `SO_RCVBUF` and each read lock the buffer for microseconds. An overflow just then lowers the threshold, as do the kernel's memory pressure and a network card whose segments take over twice their size.
  The next turn sees that and opens 43 kB, so that arrivals raise it again. Only a download that ends before that turn is exposed.
- A connection that was opened while the privilege was available starts with the lower threshold, and recovers in the same way.

## Waking streams on the final build

With the privilege, on Linux 6.12 and seeds 301 to 305, `cold-wake`, `surge` and `exit-downlink` kept P3 and P4 in every run. `used-wake` kept P4, and added 61 to 117 ms.
`wake-all:symmetric-10` missed P4 in two runs and P5 in another.
