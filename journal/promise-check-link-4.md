# Independent check of the promises, after link version 4

The check is by a model that wrote none of the product's code. It ran beside the changes to servers' windows, memory, private endpoints, the graceful stop and hidden services, and again at `bda9a3d`.

## Method

Unchanged daemons ran in one network namespace each, in real time on Linux 7.3, mostly with 10 ms per hop and lines of 10 or 20 Mbit/s. One process was both application and server, and compared every byte and every end of stream.
The load had chat, downloads, uploads, slow readers, and short streams that close or reset from either end. Faults were kills with the same or an old disk, SIGTERM, pauses, one-way and two-way cuts, and kills of the window helper.

These were debug builds on three cores of an overloaded host, so **P3 and P5's timing were not judged**, and gaps are upper bounds. Each figure is from one run unless stated.

## The record at `bda9a3d`

Four runs had 6,011 streams, 823 MB of verified data and 118 faults: of every kind of node (two runs, one with the helper and two workers), of guards and middles with 24 MiB of memory, and of the relays of a hidden service.

| Promise | Result |
|---|---|
| P1: bytes arrive in order, once and unaltered | Held |
| P2: acknowledged bytes survive; only a stopped client or far end resets a stream | Held |
| A broken stream never ends cleanly, and data precedes its reset | Held |
| No request runs twice, and a failure reply means that nothing was delivered | Held |
| A node refuses instead of evicting a stream that is being read | Held, also with 24 MiB. At `703bcee`, none of 2,500 slow downloads at a client or 400 at an endpoint was reset |
| Both ends learn of a graceful stop | **Missed for single streams**; see below |
| P4: progress every second | **Missed**: 138 streams had a gap of over 1 s, 22 of 2,725 with only guards and middles failing. A hidden service's longest was 2.8 s. The host's load was not separated from the daemons' |
| A reply is cut no more often than over plain TCP | Held in 13 patterns at 10 Mbit/s. **Missed in two others**; see below |

At earlier commits, a web page in Chromium reached no private endpoint by SOCKS5 or HTTP, and got the same answer as for an unknown name. A network of 0.3.0 was upgraded in three orders, and served requests within 0.4 s of the check's start; guards were compared, and kept, in the two that stopped all nodes first.
An independent set of 50 regression cases passed with two exceptions. One sets a client to 1 MiB and opens 40 streams, of which it now admits 27; with the limit lowered after the opens, all 26 evicted streams' resets arrived, as at 0.3.0.
The other's network of 129 relays failed to start once at a load average over 100, for an unrecorded reason, and the case passed three further runs.

## What it found

| Find | Figure | State |
|---|---|---|
| Data that an application wrote to a hidden service before an abort was dropped | 27 streams in one run, without a fault | Fixed: 0 of 82 aborted streams |
| A request to a stopped hidden service got success, and then hung | Over 70 s | Fixed: a reset in 0.1 s. If the service restarts within a second, its old paths are reset for that moment |
| After two surges with late or small answers, an idle exit with the helper served a few kB/s | Stalls of over 20 s at 50 Mbit/s | Gone since the workers share one controller and queue; its cause was not isolated |
| A window that a surge had narrowed stayed so, and cut a later push | 116 of 120; plain TCP 0 | Fixed: 0 of 120 |
| Long polls that were sent together are cut, with the privilege only | 115 of 120; plain TCP 0 | **Open** |
| A push after simultaneous downloads is cut | 8 of 10 and 30 of 30; plain TCP 0 and 2 | **Open** |
| Uploads that slowed down took a client's memory from a new download | 3 MB in 12.1 s beside 60 uploads; 2.4 s beside 150 at 0.3.0 | Fixed: 1.2 s |
| Servers got their resets only as a stopping far end's process ended | 98 of 102 missed them if its address fell silent | Fixed: 0 |
| One slow download missed its endpoint's stop report | 3 of 11 runs, 1 of 102 streams each | **Open.** Its client had the report from other circuits, and kept building resumes. Why that stream's own circuits gave none is unknown. Applying a report to every earlier stream of that far end would cover it |
| Killing the helper in a surge overflowed the FIFO | 500 to 1,165 packets, with no data lost | Changed; not measured again |

**A wrong guess.** On a busy line, 10% of the replies were cut, by 0.3.0 too, although the FIFO dropped nothing. The server shared a host with the shaper, so TCP small queues held its segments back until its `close` discarded them.
With the server one hop away, none was cut. A second guess, that a late stop report could reset the streams of a restarted far end, did not show in eight attempts.

## Changed tests

Every test function whose numbers or assertions differ from 0.3.0 was compared up to `703bcee`, as were the scenarios, the expectation files and the history checker. No existing scenario lost a check, limit or seed.

| Change | Verdict |
|---|---|
| The checker excuses a far end's fault only if no other node has the stream | Stricter |
| A join is exempt from `admission_delay` | As strict: no earlier circuit is a join |
| The tests of a proxy's restart, an exit's lockout and a restarted endpoint no longer expect a failure | Stricter. Two older lockout tests run behind a proxy, so that they still need the older rules |
| The forwarder in the tests of a second address answers monitor connections | As strict: it stands for an address, and a proxy's close is now no evidence |
| `connect` after SIGKILL is checked only at the socket's last close; the resolver's diagnoses and the slow reader's eviction are untested | Weaker, because those mechanisms were deleted on purpose |
| The speed of a download beside 100 stalled uploads was checked after 90 s instead of 20 | Weaker, and it hid the slow download above. Restored |
| Five limits of the servers' window model rose, such as a queue from 25 to 40 ms, and about 35 tests went with the old mechanism | **Not as strict.** [Window leases](window-leases.md) gives the reasons. The promise scenarios keep their limits |
