# Independent check of the promises, with upgrades, `run` and UDP

The check is by a model that wrote none of the product's code. It followed each change as it landed, from `b3427b1`, and took its final record at `afa903a`.
The method is that of the [previous check](promise-check-link-4.md): unchanged daemons in network namespaces, in real time on Linux 7.3, and one process that compares every byte and every end of stream.

These were debug builds on three cores of a host with a load average of 35 to 160, so **P3 and P5's timing were judged only against an earlier build**, and gaps are upper bounds. Each figure is from one run unless stated.

## The record at `afa903a`

Three runs had 2,945 streams, 470 MB of verified data and 64 faults: of every kind of node; of guards and middles, with the window helper and two workers; and of the relays of a hidden service.
Faults were kills with the same or an old disk, SIGTERM, pauses, and cuts in one or both directions.

| Promise | Result |
|---|---|
| P1: bytes arrive in order, once and unaltered | Held |
| P2: acknowledged bytes survive, a broken stream never ends cleanly, and data precedes its reset | Held. The time of teardowns was not measured |
| Only a stopped client or far end resets a stream | **Missed once**, by a new stream to a hidden service; see below |
| No request runs twice, and a failure reply means that nothing was delivered | Held |
| P4: progress every second | **Missed** by 51 streams. With only guards and middles failing, the longest gap was 2.0 s; it was 4.3 s for a hidden service, and 7.1 s with faults of every kind of node. The host's load was not separated from the daemons' |

After the last changes to servers' windows, at `aa245d57`, a further run of 956 streams and 17 faults had no wrong byte or end, and no reset without a stopped client or far end. 50 of its streams had a gap of over 1 s.
Its own timeout ended it while servers still held the streams of a killed client. With the helper, none of 330 late replies was cut; plain TCP lost 6.

Of an independent set of 50 regression cases, 47 ran and passed. The other three need a mock peer, which was not built.

On two cores of that host, the 276 end-to-end tests of `b3427b1` passed, in 29 minutes. The unit tests of eight crates passed too, except for one that is listed below. Those of the scheduler, storage, transport and test network, and the relay's daemon tests, were not completed there.

## What it found

| Find | Figure | State |
|---|---|---|
| After an outage of the client's own line, the backoff left streams without a standby, and the first stall counted as congestion | A relay's pause then stalled streams for 3 s in 7 of 7 trials; at 0.3.0, for under 0.5 s in 4 of 4 | Fixed: under 0.5 s in 4 of 4 |
| New relays took a slow authority's line for their own, and saved that | Five relays of 50 Mbit/s and an authority of 10: 54 of 250 chats refused, and a p99 of 4.4 s | Fixed: none refused, and 63 ms |
| When the host replaced `resolv.conf`, a program under `run` saw the new file | Lookups failed, or the host's search domain reached the exit | Changed; not measured again |
| A request with data waited like a resume after a full middle had refused its idle circuit | No reply for 16.5 s | Changed; not measured again |
| An exit's downlink that falls from 10 to 1 Mbit/s under eight downloads kept its FIFO full | Chat waited about 1 s for most of each dip of 6 or 10 s, in 9 of 9. At `b3427b1`, it waited 0.55 s for 2 s | Windows were restored while their bytes waited in the queue. Reduced at `aa245d57`: without the privilege, chat waits up to 1 s for 5 to 7 s |
| A new stream to a hidden service was reset with "no room" | 1 of 3,775 requests in four shutdowns of relays | Changed after the record; not measured again. By reading: the service leaves a draining circuit's requests unanswered, their default rejection is `Overloaded`, and a session repeats only `Busy` It now answers them after it has closed the circuit. The race is too rare for a test to show that |
| Without the privilege, a reply that is pushed after other messages on a loaded line was cut | 12 of 500 at `bf72626`; with the helper 0 of 500; plain TCP 97 of 250 | A known issue: 2 of 250 at `aa245d57`, and 0 of 250 with the helper |
| A change of the address of a service's own host stalls its streams | 3.2 s, and throughout changes a second apart; a visitor's change costs under 0.8 s | A known issue |
| A unit test of a slow reader's credit failed on the main branch | 472 kB against 500 | Passed again at `7074ba5` |

## What held

| Feature | Test |
|---|---|
| `finchway upgrade` | 142 upgrades of an exit, an endpoint, a guard and a middle in four runs: under transfers, half-closed streams and resets, with faults of other nodes and changing `worker_threads`. No byte was wrong, and no stream was reset. Two of the runs offered more than the lines carry, and ended with 300 and 40 transfers unfinished and gaps of up to 29 s; the second one's control without upgrades left 2 |
| `finchway run` | An upload of 20 MB that its program left at once, aborts before and after the accept, 600 connections, and a killed client. A socket that the host renames after binding it stayed reachable |
| UDP | 50 datagrams a second by SOCKS5 and under `run`, through pauses and kills of each position. None was wrong, repeated or reordered, and a denied port and a private address got none. mosh, IPv6 and the limits for a silent host were not tried |
| `Deactivate` | Relays with 30 slots admitted 36 more users before 25 brief faults and 37 after them, and 50 when empty, both before and after |
| The dormant client | At most 9 packets in 20 s. It woke in 0.3 s, also at a new address, and in 0.65 s with one guard cut off. An idle session with a hidden service stayed |
| The control protocol | With stem: deleting a service under an open stream, adding its key again, and turning it private, which reset a stranger's stream |
| A flood of a public service's streams | With 20 credentials it still takes them all. Others were admitted 64 s after its client was killed |

`LocalStream` was only read. It zeroes the whole unfilled part of a caller's buffer on every read, which is slow for `read_buf` with a very large buffer.

**Two wrong alarms.** Streams to a service hung for good after its host's address had changed, but the test had also removed the source address of the host's connections to its server.
And 783 requests failed with "not published" while a dozen relays were killed 65 times in 45 s. The likely cause is a documented limit: all of the name's stores had restarted.

## Changed tests

| Change | Verdict |
|---|---|
| The expectation files since 0.3.0 | No required check of 0.3.0 was lost or loosened. P3 of `link-identity:four` was an expected failure for a while, and is required again |
| The history checker joins a stream's records across an upgrade | As strict: an upgrade excuses no reset |
| The recovery of the p99 became a test of significance | Weaker at first, since about 5% of the exchanges could take any time. A bound of twice the slowest earlier exchange repairs that |
| A memory test switched an extension off after it had failed with it | Rejected, and restored |
| The teardown of a standby after a chain of pauses became an expected failure | Restored, by removing the slow heartbeats that broke it |
| The tests of the backoff, of a transfer's return and of a false delay | As strict, for the changed designs |
| The servers' windows without the privilege | **Weaker.** A utilization fell from 0.95 to 0.88, a queue rose from 25 to 45 ms, and three tests now run only with the privilege. [Window restoration](window-restoration.md) gives the reasons |
