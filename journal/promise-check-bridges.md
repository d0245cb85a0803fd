# Independent check of the promises, with bridges, early replies and fewer heartbeats

The check is by a model that wrote none of the features. It reviewed each change after `3a9a0cc3`, and took its final record with a release build of `105fe504`.
The method is that of the [previous check](promise-check-upgrades.md): unchanged daemons in network namespaces, in real time on Linux 7.3, and one process that is both application and server, and compares every byte and every end of stream.

The runs shared three cores of a host with a load average of 40 to 130. **So the record judges data and not P3**, and its gaps are upper bounds. Teardown times come from virtual time instead.

## The record at `105fe504`

Networks had 7 to 12 relays with lines of 10 Mbit/s. The load had chats, downloads, uploads, and short streams that half-close, close or reset from either end, to a server, an endpoint and a hidden service.
Faults were kills with the same, an old or an emptied disk, silent reboots, SIGTERM, pauses, and cuts in one or both directions.

| Run | Streams | Faults | Streams with a gap over 1 s | Longest gap, s: server or endpoint; service |
|---|--:|--:|--:|--:|
| One guard or middle at a time, on long and unequal routes | 939 | 15 | 71 | 2.1; 7.9 |
| The same again, beside a full test run on the host | 957 | 13 | 118 | 2.2; 24.5 |
| Overlapping faults of guards and middles, two workers, and upgrades of far ends | 842 | 22 | 58 | 3.1; 5.5 |
| Every kind of node, with `early_socks_reply` | 803 | 36 | 51 | 9.5; 11.4 |
| Ten relays restarted in turn, by SIGTERM and then by SIGKILL, under a service | 707 | 20 | 134 | none; 10.0 |
| Clients behind ports, proxies and bridges, which fail too | 626 | 9, and 8 of those programs | 23 | 26.1; 32.4, with all permitted guards down for 25 s |
| 100 chats for an exit with 30 circuits | 100 | 6 | 0 | under 1; none |

| Promise | Source | Result |
|---|---|---|
| P1: bytes arrive in order, once and unaltered | Architecture | Held for all 4,974 streams |
| P2: acknowledged bytes survive, a broken stream never ends cleanly, and data precedes its reset | Architecture, stream endings | Held |
| Only a stopped client or far end resets a stream; an upgrade does not | Failure, upgrades | Held |
| No request runs twice, and a failure reply means that nothing was delivered | Proxy | Held |
| P2: a teardown reaches both ends within 5 s, even after three faults in turn | Failure | Held at `0626b030`: 4.43 s at most in 65 random chains of one-way cuts and pauses, on idle and busy links. `3a9a0cc3` took 4.50 s in 30 |
| A pause of 2 s tears nothing down | Failure | Held for 70 pauses at `0626b030`, and for 40 under a service at `f77a5916` |
| P4: progress every second | Architecture | **Missed**, as in the table, mostly by streams to the service. Without a fault, a few of those had gaps of 1 to 5 s in most runs |
| P5: a full relay refuses at once | Architecture | The 70 requests beyond the limit got their refusal within 0.68 s. The 30 admitted chats lost nothing |
| A running service stays reachable while relays restart | Hidden services | Held: none of 707 requests failed. At `3a9a0cc3`, 24 of 723 were told that it is not published |
| A restricted client connects nowhere else, and shows no secret | Restricted networks | Held. Captures at five clients had only permitted destinations, also while every permitted way was down, and after their disks were emptied |
| Datagrams arrive unaltered, in order and at most once | UDP | Held for 19,840 echoes. While only guards and middles failed, or exits were upgraded, 0.3 to 1.3% got none |
| Under `finchway run`, a broken download is an error | `finchway run` | Held for 137 downloads without a stated length, of which one was reset |
| An exit cuts no more replies than plain TCP | Servers' windows | Held with default sysctls; see below |

Not checked: P3, the time of refusals at the relay, memory limits, and changes of address.

**Two alarms were the harness's.** In the first run, an upload to the service was still delivering its last 2.8 MB when the harness stopped waiting after 40 s; the second run had a longer timeout, and all its streams ended.
And an earlier run with every kind of fault deleted the service's key with its host's disk. The name had then ceased to exist, so 201 requests were rightly reset. The table has the repeated run.
In that one, nine streams ended without a result on one side. They were not traced; an early reply cannot tell a program of a failure once it has closed its socket.

**The service's gaps are not explained.** Short transfers of one session delay each other for seconds, while chats in other sessions stay fast.
In virtual time, with ten relays killed in turn, the slowest fetch of up to 150 kB took 9.4 s, against 6.9 s at `3a9a0cc3`, and the medians were 0.95 and 1.24 s. That is one seed each.

## Regression cases

An independent set of 50 cases from earlier releases passes at `105fe504`, including three with a mock peer that had not run since link version 4.
Those with endpoints were adapted to private names. One expected a client with 1 MiB to admit 40 streams and then evict some. The client now refuses after 27 and evicts none, so its adapted form checks no reset.

## Servers that close early

| Case | Without the privilege | With it | Plain TCP |
|---|--:|--:|--:|
| Four patterns of 30 replies at 200 and 1,000 Mbit/s, on a new and a loaded exit, at `f77a5916` | 0 of 480 | 0 of 480 | 0 of 240 |
| The same on a loaded exit at 50 Mbit/s | 0 of 120 | 0 of 120 | 0 of 120 |
| At 10 Mbit/s, where the FIFO overflows; all of Finchway's were greetings | 10 of 120 | 15 of 120 | 54 of 120, with 14 greetings |
| Replies that are pushed after simultaneous downloads, at `0626b030` | 0 of 240 | 0 of 240 | 18 of 240 |
| The same with `tcp_shrink_window = 1`, two runs | **16 and 38** | 1 and 7 | 13 and 21 |
| That at `3a9a0cc3` | 1 and 6 | 3 | |

The host did not reach 1,000 Mbit/s: the exit measured 130 to 210. At `105fe504`, a loaded exit cut none of 720 replies at 50 to 1,000 Mbit/s.

## What it found

| Find | State |
|---|---|
| A hidden service could find a visitor's guard, by the gateways that the visitor avoided after a failure | [Fixed](hidden-services-review.md#the-same-leak-through-failures) |
| The restoration of narrow windows cuts more replies with `tcp_shrink_window = 1` | A known issue, of which `status` warns |
| If all of a service's stores lose their disks, new visitors are told that it is not published, while its own `status` says that it is | 13 of 224 requests at `f77a5916`. A documented limit |
| An exit whose full line rises from 5 to 25 Mbit/s in both directions carries 5 Mbit/s for 25 s | A known issue. `3a9a0cc3` carried 4.3 |
| The harness took a late request on the bare path for a repeated one | Fixed. Those requests have their own seeds, so the check now covers the earlier phases too |

## Changed tests

No line of the expectation files was removed or changed since `3a9a0cc3`.

| Change | Verdict |
|---|---|
| The checker expects no teardown of a circuit that was completed after its service's address had changed | Slightly weaker: it also excuses a join whose answer was under way |
| The test of paused padding counts only bytes that are not cells | As strict |
| A moved download takes one cell from its earlier circuit only after a forced move | Follows the design, and covers both kinds of move |
| The expected admissions of a loaded relay | Follow the new pace |
| A download beside evicted uploads must now stay fast, for two counts instead of six | Stricter than an expected failure, but nobody has traced why it passes |
| Two tests of servers' windows expect a larger first window without the privilege | Follow the design |
