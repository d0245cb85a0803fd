# F10: a reply was cut when its server closed with unread input

**Found by** an independent model's test: 1 to 5 of 120 replies of 60 kB were cut, and none over plain TCP. F57's one failure of
`reply_is_complete_although_the_server_leaves_part_of_the_request_unread` is probably the same.

Such a `close` makes the *server's* kernel discard what it has not sent. So the exit must take, at once, as much as a plain receiver would. Loopback had been cured
just before, by [leaving its window to the kernel](../server-windows.md#a-reply-before-a-reset). Comparing with plain TCP on other paths found three more causes.

| Server, reply | Plain TCP | Before | After |
|---|--:|--:|--:|
| Loopback, with an MTU of 65,536 and of 1,500; 60 kB | 2,000 of 2,000 | 2,000 | 2,000 |
| Behind a veth pair; 60 kB | 2,000 | 1,947 to 1,990 | 2,000 in five runs |
| 10 ms away; 12 kB | 2,000 | 100 of 100 | 2,000 |
| The same, beside 30 idle streams | 2,000 | 0 of 100 | 2,000 |
| 10 ms away; 60 kB | 14,480 bytes each | The same | Not run |

1. **Idle streams.** Their unused windows counted for ever, so new streams got 4,224 bytes. A new stream now gets 17 kB for as long as all windows together stay within the earlier bound.
2. **A late ACK.** A near server sends a whole window within one `write`, clocked by ACKs. A capture showed ACKs missing for 80 µs once the worker had woken, which is
   long enough for the `close`. We took the cause to be the socket's lock, which our system calls hold. We first suspected the buffer's size and its resizing at the first arrival; removing either or both changed nothing (8 to 13 lost).
   Without pacing, which makes fewer calls, 1 of 4,000 was lost. A paced socket with a round trip under 1 ms is now left alone for 1 ms after its first bytes.
3. **A guessed rate.** A new exit offered 17 kB until it had seen traffic. A single stream on an idle exit now gets 64 kB if the previous server was near.

## What failed

| Attempt | Longest gap, ms: `wake-all` at 10 and at 4 Mbit/s on Linux 6.1 (medians of 2 or 3 seeds) |
|---|---|
| Idle windows count for nothing; the first stream always gets 64 kB | 1,040 against 835; 1,418 against 1,183 |
| The bound of 1; the first stream always gets 64 kB | 960 against 913; 1,309 against 1,104 |

The rest is about what one unused 64 kB window takes on those lines, hence the condition in 3. A distant server cannot use it anyway.
The final version had 847 ms at 10 Mbit/s on 6.1 and 875 on 6.12 (two seeds each); 4 Mbit/s and `surge` were not rerun.

## The second repair: a window for each answer

Parallel and reused connections still lost replies. Now each request widens its stream's buffer (`ingress/answer_window.rs`).

- **A near server**, under 1 ms away, gets 128 kB whatever the handshake has offered. Its ACKs return within the `write`, and each raises the window. What the first burst has left unadvertised is taken back.
  The rate at which whole bursts arrive replaces the guess of the downlink for such servers, and the pause of 1 ms now covers every answer.
- **A reused connection** gets its share of 0.5 s of the downlink, up to 17 to 64 kB.
- An unmeasured downlink is taken to carry at least what it has carried.

Cut replies, with a new network for each cell, one run each, and CUBIC at the server. Plain TCP loses some too, when its own system calls delay an ACK.

| Server, reply | Connections | Replies | Plain TCP | Before | After |
|---|---|--:|--:|--:|--:|
| Behind a veth pair; 60 kB | New, 8 at a time | 1,000 | 2 | 40 | 0 |
| | New, 30 at once | 30 | 0 | 29 | 0 |
| | New, 100 at a time | 300 | 3 | 212 | 1 |
| | 100 at once, idle for 0.3 s | 100 | 1 | 96 | 0 |
| | Reused at once, 4 at a time | 40 | 18 | 28 | 0 |
| | Reused after 60 kB and three small answers | 40 | 0 | 26 | 4 |
| | Reused after 5 kB, 30 at a time | 90 | 0 | 40 | 0 |
| | Reused after 2.2 s, 30 at once | 30 | 0 | 29 | 0 |
| The same; 100 kB | All of these | 1,630 | 36 | Not run | 34 |
| 10 ms away; 12 kB | New, 8 at a time | 200 | 4 | 12 | 20 |
| | New, 30 at once | 30 | 0 | 29 | 29 |
| | Reused after 200 bytes, 4 at a time | 40 | 2 | 9 | 11 |
| | Reused after 5 kB, 30 at a time | 90 | 1 | 75 | 63 |
| | Reused after 2.2 s, 30 at once | 30 | 0 | 29 | 28 |
| 10 ms away; 3 kB | New, 100 at a time | 200 | 0 | 0 | 1 |
| | 100 at once, idle for 0.3 s | 100 | 0 | 22 | 22 |

**What failed.** With 64 kB for near servers, 31 of 40 reused connections still lost their reply. Leaving them the 128 kB gave `wake-all:symmetric-10` gaps of 1.4 s when the server had no delay;
taking it back gives 0.91 to 1.01 s, against 0.87 to 0.99 s at first. Widening a distant server's first buffer saved the reused connections above (4 of 90, 0 of 30), together with more
first flights, but `repeated-wake` then added 871 ms.

## The limit: distant servers whose streams open together

A distant server sends one flight of 14,480 bytes before its `close`, and only as much of it as the window admits. On a new connection, that is the handshake's window: Linux raises `rcv_ssthresh` only for data that arrives.
Nor can a window be withdrawn, and a request cannot wait for over a second. So `n` streams with a first flight each need `n × 14,480` bytes within that second, which is at most 80 streams on 10 Mbit/s, where 315 are admitted.
A first flight for all is therefore impossible under P4. Whatever the first streams get comes out of the margin of a later wake-up of all:

| First flights of streams that open together, on an unmeasured line | `wake-all:symmetric-4`: longest gap, ms | Runs over 1 s |
|--:|--:|--:|
| 1, as kept | 820 to 993 | 0 of 13 |
| 4 | 863 to 1,220 | 2 of 11 |
| 8 | 875 to 1,124 | 2 of 3 |

A line that is known to be faster has one more for each 5 to 7 Mbit/s.
The application gets a reset, never a clean end, and Finchway has accepted none of the missing bytes.

**Tests.** `idle_streams_leave_a_new_one_a_first_flight_within_the_same_total`, `a_single_stream_after_a_near_server_gets_the_ordinary_window` and
`only_the_first_burst_of_a_near_server_is_left_undisturbed` use new functions, so they could not run before. `a_near_server_finds_the_buffer_of_plain_tcp_for_each_answer`,
`a_reused_connection_admits_a_first_flight` and `near_servers_behind_a_slow_line_keep_little_of_their_first_buffers` fail without their rules.
`simultaneous_streams_on_a_slow_line_each_admit_a_first_flight` is expected to fail.

**Cost.** 1 ms on each answer of a near server that is not on loopback.

## The third repair: a delayed `connect`

An exit's connections now queue for a window that admits a first flight (`exit/window_queue.rs`). Each waits at most 0.4 s, and none waits once no such window has become free for 0.15 s, as with silent streams.

Cut replies of 12 kB, from a server 10 ms away, on separate processes. Each figure is one run.

| Connections | Plain TCP | Before | After |
|---|--:|--:|--:|
| 30 at once, on a new exit | 0 to 1 | 28, 29 | 0, 1, 0 |
| Then 200, 8 at a time | 0 to 7 | 83, 17 | 5, 7, 2 |
| Then 30 at once, answered after 75 ms | 0 to 1 | 23 | 0, 0, 0 |
| 30 at once, answered after 75 ms, on a new exit | 0 to 1 | 29, 29 | 19, 24 |

**What failed.** A wait of 0.7 s put the first bytes of `symmetric-50` at 1.00 to 1.05 s. It still lost 24 of 30 replies that took 200 ms, and 9 of 30 prompt ones on overloaded cores.

**Other promises**, in virtual time. Four runs each of `surge`, `cold-wake`, `browsers-8` and `symmetric-50` kept them; `browsers-8` misses two speed targets as before. One of two further runs of `cold-wake` had its known gap, 1.10 s.

| Runs that fail | Before | After |
|---|--:|--:|
| `wake-all:symmetric-4`, P4 | 1 of 21 (1.24 s) | 1 of 20 (1.18 s) |
| The same, refusals over 10 ms | 3 of 21 | 4 of 20 |
| `wake-all:symmetric-10`, refusals over 10 ms | 3 of 5 | 4 of 4 |
| `wake-all`, the same | Not run | 1 of 4 |

**Cost.** Streams that open together wait: the last first byte of `symmetric-50` moves from 0.38 to 0.70 s. A silent stream can delay the next by 0.15 s.

**Still open.** A window is held for the client's round trip too, so distant clients resemble the table's last row. Reused connections and endpoints with `bandwidth_rate` are unchanged.

**Tests.** `simultaneous_streams_with_prompt_answers_each_admit_a_first_flight` fails without the wait. `silent_servers_and_long_queues_delay_a_connection_only_until_a_timeout` checks both bounds.

## The delayed connection was undone

Another model's test ran six loops of small requests to a server 50 ms away. Each window stays reserved until its server answers, so an idle exit had two permits for everybody: it made 16 connections a second,
and every other user's request took 0.4 s instead of 5 ms (42 of 42). That breaks P3 in plain use, while the old bug needs a server that closes with unread input, and loses no accepted byte. Commit `ee8eae6` has the code.
Untried: a reservation that expires after a few milliseconds, or one queue per circuit.

## The fourth repair: a queue per circuit

A circuit's connections within 0.1 s of each other are spaced by the time that the downlink needs for one first flight, 15 ms on an unmeasured line. Each then gets one, while unused windows take under half of their bound.
None waits over 0.5 s, and a connection outside a burst of its own circuit never waits. After a request on a reused connection to a near server, the exit also turns delayed ACKs off: plain TCP cut the same replies, at 30 segments.

Cut replies on a new exit, with equal credentials. Each figure is one run.

| Server, reply | Connections | Replies | Plain TCP | Before | After |
|---|---|--:|--:|--:|--:|
| Loopback; 60 kB | 8 at a time | 2,000 | 0 | Not run | 0 |
| Behind a veth pair; 60 kB | 8 at a time | 2,000 | 1 | 0 | 0 |
| | Reused, 30 at a time | 300 | 75, 104 | 254 | 0 |
| 10 ms away; 12 kB | 8 at a time | 2,000 | 21, 25, 56 | 35 | 2 |
| | 30 at once, answered after 75 ms | 30 | | 29 | 0, 0 |
| | The same after 200 ms | 30 | | Not run | 0 |
| | Reused, 30 at a time | 90 | | 65 | 1 |
| | Reused after 2.2 s | 30 | | 29 | 0 |
| | 100 at a time | 300 | | 254 | 69 |
| | 30 at once, unused for 2.2 s | 30 | | Not run | 21 |
| | 30 at once, each with its own credentials | 30 | | 29 | 29 |

The test that undid the third repair now passes in all eight variants: 0 of 623 opens took over 50 ms.

**What failed**, in virtual time on Linux 6.12:

| First flights | Own credentials: cut, of 30 | `wake-all:symmetric-4`: longest gap | `surge`: added p99, ms |
|---|--:|---|---|
| Before | 29 | 0.84 to 0.91 s (4 runs) | 19 to 29 |
| For every connection, as over plain TCP | Not run | Over 3 s, at 10 Mbit/s too (3 runs each) | Not run |
| For any circuit, up to 75% of the bound | 19 | Over 1 s in 3 of 7 runs | 23 to 55 |

Giving up as soon as half of the bound was reserved cut 22 of 30 replies. A burst now waits for its own windows to be used.

**Still open:** the last three rows. At `connect`, an exit cannot tell them from the first streams of `wake-all`. A first flight for each breaks P4, and a queue that circuits share breaks P3.
Endpoints with `bandwidth_rate` have no queue.

**Tests.** `simultaneous_streams_of_a_circuit_each_admit_a_first_flight` and `a_burst_waits_only_until_the_timeout_and_delays_no_other_circuit` fail without the queue. Only the measurement covers the ACKs.

**Cost.** A burst waits up to 0.5 s. On an unmeasured line, a circuit opens about 65 connections a second to distant servers until that timeout applies.

## The fifth repair: three first flights for a surge

Simultaneous circuits now get first flights for 50 ms of the line instead of 25, and one circuit's destinations for 32 ms. On an unmeasured line, that is three and two instead of one.
Their other windows leave a quarter of the bound to later single connections. `a_few_simultaneous_circuits_or_destinations_each_admit_a_first_flight_at_once` covers it.

Median longest gap of `wake-all` in ms, and the runs that break P4, in virtual time:

| First flights | `symmetric-4`, both kernels | `symmetric-10`, Linux 6.1 |
|--:|---|---|
| 1, as before | 902, 880; 1 of 20 | 888; 2 of 12 |
| 3, as kept | 901, 901; 1 of 20 | 946; 2 of 12 |
| 5 | 939, 934; 0 of 20 | 979; 4 of 12 |

**Cost.** In 24 further seeds of `symmetric-4` on 6.1, the median rose from 872 to 939 ms; one run broke P4 on each side.

**What failed.**

- **Paying for more first flights with the later streams' windows.** A trace showed nothing left to take: the eight streams on spare circuits connect first, and all others already get the least window.
  Each first flight therefore adds its whole 13 kB to the wake-up.
- **Widening the window at the request**, when the exit knows how many streams there are. Linux has one unprivileged way to raise `rcv_ssthresh` beyond the handshake's window: lowering `TCP_WINDOW_CLAMP` while `SO_RESERVE_MEM` is set (`__tcp_adjust_rcv_ssthresh`).
  That option needs a memory cgroup, and gave `EOPNOTSUPP` on our host, so the idea is unconfirmed. A larger buffer and clamp alone left the server's window at 4,352 bytes.

We did not retry a wait across circuits. A window is free again only once its server answers, so a silent server would delay other users' opens.

## A measured slow line

An independent model's test found that an idle exit with a measured 3 Mbit/s cut every single reply, as 0.2.0 does. One first flight takes 40 ms there, and so counted as a surge by itself.
Without load, a flight now counts for at most what it takes on an unmeasured line.

| Line, simultaneous fetches | Cut before | After, one run each |
|---|--:|--:|
| 3 Mbit/s, one | 16 of 16 | 0 of 8 |
| 3 Mbit/s, three circuits | Not run | 0 of 24 |
| 6 Mbit/s, two destinations | 8 of 16 | 0 of 16 |
| 1 Mbit/s, one | Not run | 0 of 8 |

**Test.** `a_first_flight_costs_a_slow_line_its_duration_only_under_load` uses a new function, so it could not run before. It fails, with a cost of 42 ms, if that function applies no cap.

**Cost.** By calculation, such a flight delays other streams of an idle exit by 40 ms at 3 Mbit/s, and by 120 at 1. **Open:** a busy line keeps the old rule, because P3 applies there.

## The mechanism was replaced

Every connection now starts with a first flight, and only a surge withdraws it: see [window leases](../window-leases.md), which has the measurements.
The tests above went with the rules that they covered. `simultaneous_replies_fit_their_windows_with_the_privilege` and its twin without the privilege check a real exit.

## Late replies

The new mechanism still cut long polls that were sent together (115 of 120, plain TCP none), and replies that were pushed after a download on a full line (30 of 30, plain TCP 2).
Nothing could announce a larger window to a silent server. [Window restoration](../window-restoration.md) has the repair, and what remains.
