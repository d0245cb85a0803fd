# Independent check of the promises in 0.4.0

The check is by a model that wrote none of the product's code. It reviewed each change after `e66f9a94`, and took its final record with a release build of `afb72090`.

In 14 runs with 6,540 streams, 1.8 GB and 288 faults, no stream had a wrong byte or a false end of file, and no request ran twice. **P1 and P2 held. P3 held under steady load,
but not while load starts. P4 and P5 were missed under faults**, mostly by streams to a hidden service and by single refusals.

## Method

It is that of the [previous check](promise-check-bridges.md): unchanged daemons in network namespaces, in real time on Linux 7.3, and one process that is both application and server.
Networks had 6 to 14 relays with 10 ms of delay each, mostly on lines of 10 Mbit/s. Cell digests and the times of teardowns and refusals come from the daemons' history files, through a checker of our own.
Faults were kills with the same, an old or an emptied disk, silent reboots, SIGTERM, pauses, cuts in one or both directions, upgrades and changes of address.

One or two runs shared each pair of cores with a full test run, at a load average of 12 to 116. The harness was 3 to 29 ms late at p99, so **real-time delays are upper bounds**.
As a control for P3, the `fifo` scheduler of `e66f9a94` gave 5 s.

## The record

| Run | Streams | Faults | Streams with a gap over 1 s | Longest gap, s: server or endpoint; service |
|---|--:|--:|--:|--:|
| Chat beside 30 transfers, then single faults; three seeds | 186 | 17 | 0 | 0.7; none |
| One guard or middle at a time | 911 | 30 | 15 | 1.5; 3.8 |
| Up to three faults of any kind of node, with two workers | 944 | 87 | 34 | 2.1; 5.1 |
| Upgrades of all relays and the endpoint from `e66f9a94`, and then again at random | 723 | 48 | 13 | 1.5; 3.0 |
| Bursts of 80 requests with equal credentials, with faults and upgrades | 2,511 | 28 | 133 | 1.4; 3.3 |
| A service's stores lose their disks, in turn and together | 167 | 40 | 7 | none; 2.7 |
| The address of a service or a visitor changes | 309 | 14 | 27 | none; 3.8 |
| Clients behind obfs4 bridges, a proxy or both, which fail too | 561 | 16 | 0 | 0.7; none |
| Sparse chats and pages at 0 to 5% loss, for tail and refresh packets | 119 | 0 | 0 | under 0.5 |
| 100 streams for an exit with 30 circuits; excluded relays; a full table of UDP flows | 109 | 8 | 0 | 0.6; none |

A gap does not count while the stream's own client or far end is paused, cut off or stopped, or for 5 s afterwards.

| Promise | Source | Result |
|---|---|---|
| P1: cells and bytes arrive in order, once and unaltered | Architecture | Held for all streams and 397,962 digests |
| P2: acknowledged bytes survive, a broken stream never ends cleanly, and data precedes its reset | Architecture, stream endings | Held |
| Only a stopped client or far end resets a stream; an upgrade does not | Failure, upgrades | Held. One slow upload had not ended 90 s after its writer; see below |
| No request runs twice, and a failure reply means that nothing was delivered | Proxy | Held |
| P2: a teardown reaches both ends within 5 s | Architecture | Held for 1,484 ends of circuits with streams: 3.7 s at most |
| P3 under steady load | Architecture | Held. The one-way excess p99 over all three relays was 17 to 20 ms |
| P3 in the 10 s after 30 transfers start | Architecture | **Missed** in all three runs: 76 to 99 ms toward the server, and 65 to 92 back. That is for three relays, which is stricter than the promise, and the idle p99 was already 20 to 33 ms |
| P3 under faults, without each one's first 2 s | Architecture | 2 to 8 ms, but the transfers then had about half of their earlier rate |
| P4: progress every second | Architecture | **Missed** by 229 streams, 185 of them to the service |
| P5: a full relay refuses at once | Architecture | Held at the full exit: 3.4 ms at p99, and 0.67 s for the application. **Missed** in four runs with faults: 41 to 68 ms at p99 beyond the round trip, and 247 at most |
| A running service stays reachable when its stores lose their disks | Hidden services | Held for 25 visitors without a cached descriptor. At `e66f9a94`, 23 of 25 failed in a similar run |
| A restricted client connects nowhere else | Restricted networks | Held; see the alarms below |
| Streams leave an excluded relay, and do not return | Client | Held |
| Datagrams arrive unaltered and at most once | UDP | Held |
| Datagrams arrive in order | UDP | Held within each flow, but **not across flows**; see below |
| Circuits get equal shares of an exit's UDP flows | UDP | Held. Beside a program with 1,536 flows, one flow and 64 flows lost nothing |
| A broken download is an error | `finchway run`, the library | Held for 228 and 219 downloads without a stated length, of which 1 and 3 were reset with their exit |
| With `tcp_shrink_window = 1`, an exit cuts no more replies than plain TCP | Servers' windows | Held: 0 of 240 pushed replies, against 1. A rehearsal at `cf4172e2` cut 1. `status` shows its warning while the sysctl is set, also on a relay that is no exit |

Not checked: memory limits, private services, the control protocol, and lines above 100 Mbit/s. We did not count the tail and refresh packets. The library's example was a debug build.

**In virtual time**, the project's own harness ran on Linux 6.12 with three new seeds:

| Scenario | Chat's added p99, ms | Failed checks |
|---|--:|---|
| `symmetric-10`; `home-relay`; `service-saturated` | 17 to 19; 4 to 5; 10 to 14 | None |
| `failover`; `fault-small`; `upgrade` | 5 to 6; 5 to 6; 13 to 15 | None. The slowest teardown took 3.1 s |
| `random-fault` | 57, 9,835 and 37 | Refusals took 33 to 107 ms at p99 in all three, and admissions over 1 s in two. The second seed is in the next table |

**Regression cases.** All 50 of the independent set pass. Those with endpoints were adapted to private names, and the mock peer to link version 4.
The case of an evicted stream's reset had stopped evicting. Its copy now lowers `max_queue_memory` by a reload, and all 26 resets reached the server.

## What it found

The first four are known issues.

| Find | Evidence |
|---|---|
| An upload through a bridge and a proxy stays at 0.57 Mbit/s on idle lines of 10 Mbit/s | For over 70 s, in both runs of one seed, after the bridge and the proxy had failed. The client's `status` showed 5% of its uplink. We did not trace it |
| When a service's address changes, uploads to it wait for the teardown | 3.2 to 3.8 s in most changes, while chat takes 0.7 to 1.2 s. By reading, a session's lanes ignore `CircuitHealth::Overdue`, which the pool uses for a transfer whose standby is dead too. `e66f9a94` also had gaps of 3.7 s |
| A delay of 2 s on a client's line, for 8 s, tears its circuits down | 14 teardowns, and chat gained 10 s, on two seeds of that network. `e66f9a94` had 10 and 3 teardowns, and 9.0 and 7.6 s. Two seeds cannot show whether the new rule for [late confirmations](bugs/n-teardown-after-paused-machine.md) made it worse |
| Chat is delayed while load starts, and refusals under faults | As in the table of promises |
| An exit that returns from a pause or cut of 7 s sends the datagrams of a flow that has ended | The server got them after those of the next flow, from the old address. In five such faults, 135 of 2,243 came late, and none twice. The manual now promises order only within a flow |
| A program with many UDP flows gets several shares of a full exit | Its client puts 128 flows on each circuit. Beside 1,536 flows, a program with 256 had 102 admitted. The manual now says so |

**Two alarms were the harness's.** Direct connections came from a bridge user's host, where the library's example ran without bridges. The same seed without that example had none.
And one open failed 2.8 s after its service had restarted, before that was published again.

## Two cores

`scripts/test` passed on two cores of a loaded host at `77f7efe6`: 1,694 tests in 28 minutes. The 301 end-to-end tests passed there again at `a248fd58`. Neither covers the later commits.

## Changed tests

No required check of `e66f9a94` was lost or loosened, and `cold-wake` and `longer-server-route` gained some.

| Change | Verdict |
|---|---|
| Before `e66f9a94`: the checker follows the paths of all of a flow's streams | As strict. It had kept only one stream of each flow |
| The checker also measures stalls of streams that keep only a guard | As strict. The condition for an intact standby is unchanged, and its test only gained assertions |
| An exit's test of large turns on a late worker became a test of the formula | **Weaker.** With the minimum removed from `grant_turn`, all 111 tests of the ingress still passed. `turns_stay_large_on_a_fast_downlink_while_requests_wait` now fails then. The old case, a lease rate far below the line's, no longer gets large turns |
| A download beside evicted uploads ran for two counts instead of six | **Weaker**, and restored as three tests. All six counts take 315 to 320 ms, against a limit of 592 |
| Since `e66f9a94`: the checker takes several workers' start records for one process | As strict |
| The tests of a transfer's return, of admission and of comparisons | As strict, or they follow the designs. The bound on comparisons is now statistical; 60 repetitions passed |
| The test of the warning about `tcp_shrink_window` was removed | Slightly weaker. The warning was checked only in the record above |
| A new P4 check of 500 downloads behind a client's line became an expected failure on the day of its addition | Accepted: it fails 2 of 15 seeds, and its limit and workload are unchanged |
