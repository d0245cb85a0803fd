# Building circuits around failures

This entry describes 0.1.0. Racing, probing and spares remain; [paths and guards](paths-and-guards.md) and [standbys](standbys.md) replaced the rest.

A stream has 1 s after a kill and 5 s after a pause to carry data again. The heartbeat timeout takes
up to 4.1 s of the 5, and a build on the 65 ms path takes 110 ms over existing links and about 250 ms
over new ones. That leaves room for one wrong guess of about 400 ms, and none for a conventional
build timeout of several seconds.

The single-mechanism figures below come from one client, three guards, three middles and two exits
without bulk load, on 2-vCPU AMD EPYC guests, one run each unless two values are given. Each
alternative was a one-line edit of af187ad.

## Race a second path instead of timing out

A paused relay completes TCP handshakes and answers nothing, so only time reveals it. A timeout short
enough for the budget would fail every build on a slow path. So an overdue hop fails nothing: a second
build starts on another path, and the first to finish wins. "Overdue" is an RFC 6298 estimate over
recent handshakes, and at least 350 ms. A false alarm costs one extra build.

| Case | Worst recovery without racing | With racing |
|---|---|---|
| A middle is killed 100 ms after another was paused | 4,235 ms | 627 ms |
| The guard is paused | 10,316 ms | 4,682 ms |

## Try the same guard first, briefly

When its guard link dies, a client cannot tell a paused guard from a change of its own address.
Blaming the guard would show every roaming client to a second guard. So a lost link blames nothing,
and only the next connection attempt can mark the guard as down.

At first that attempt had the ordinary 350 ms. Twice the guard's previous connect time plus 60 ms cut
the paused guard's 4,682 ms to 4,447 ms (09a3442). We applied this only after a heartbeat timeout, on
the guess that a reset always comes early. A guard that can send but not receive sends its reset after
4 s, and a resume took 5,051 ms. Now every link failure gets the short attempt.

A guard that is down is never selected again until a background probe reaches it. Expiring the mark
instead would make some stream pay for each probe.

## One probe for all waiting streams

Failures are kept per relay and per link, not per stream. 600 streams needed a circuit each, and the
three middles had room for 60:

| Retry policy | Refusals in the run |
|---|---|
| Each stream backs off by itself | 27,159 |
| One probe per backoff; a success releases all waiting streams | 10,537 |
| One probe per backoff; each success allows two more | 786 |

We expected the second row to be in the hundreds. But at a full relay a success only means that one
circuit has closed, and each one released over a hundred builds. The third row is TCP's slow start.
The second was the design from 6511c9d until 7c3b43c.

A related mistake: a failure made open circuits across the same link unusable until a success cleared
it, and nothing tried that link while others worked. A circuit that outlives a failure by 5 s has shown
that it is sound, so suspicion now ends there.

## How many builds at once

One client lost about 400 circuits to a killed middle. Two runs each:

| Concurrent builds | Recovery p50, ms | Recovery max, ms |
|---|---|---|
| 32 | 895, 898 | 1,663, 1,693 |
| 128 | 467, 478 | 754, 801 |
| **256** | 373, 402 | 581, 631 |
| No limit | 475, 476 | 586, 594 |

Without a limit all builds advance in step and finish late together. No relay refused anything in any
row, so what protects the next relay is its admission control and the slow start, more than this
limit. A stalled build returns its permit, or streams that wait for a paused exit would block the rest.

## Spares follow demand

About 33 fetches a second, each on a new circuit, timed from the SOCKS request to the last byte:

| Spares | p50, ms | p99, ms |
|---|---|---|
| None | 248 | 257 |
| Always two | 242 | 247 |
| Two, plus half of the demand decayed over 3 s | 136 | 143 |

136 ms is two round trips, the minimum for an application that waits for the SOCKS reply.

A resume takes no spare. A stream to an ordinary server needs one particular exit, which a spare in a
large network almost never has. And a spare's middle is drawn from the whole network, so a relay could
force resumes until the stream crosses a middle of its own. Two-hop spares drawn from the resume set
would save about 50 ms of a recovery that already meets its bound. They were not built.

## Spares at a full relay

A history of `fault-full-exit` showed a stream that waited 10 s beside a finished spare. A stream took a spare only if it could
also have built through that exit, which after a refusal means at the next probe. Up to 32 pending spare builds competed for those
probes, although the refusal had reset the demand for them.

A spare is already admitted, so it now needs no probe. A new one wakes the waiting streams, and surplus spare builds are cancelled
(`0365f3b`). We opened 60 streams with different credentials, one after another, through an exit with `max_circuits = 60` on loopback:

| Three runs | All 60 opens, s | Slowest open, s |
|---|---|---|
| Before | 12.3, 12.9, 19.0 | 2.5, 4.2, 6.1 |
| After | At most 0.1 | At most 0.03 |

The three parts were measured only together.

## When is an exit gone?

A killed exit should reset the application promptly, and a paused one must not. "Connection refused"
tells them apart, but one middle can lie or be firewalled. So the client needs two middles to report
it, or the only available one for 2 s. Each waiting stream first discovered this on its own backoff
timer, and the last reset came after up to 2.2 s; waking all of them gave 0.3 to 0.5 s.

## SOCKS library

`fast-socks5` rejects an empty password and credentials that are not UTF-8, and logs passwords and
destinations at debug level. Credentials here only separate circuits, so any bytes must do. The proxy
uses `socks5-proto`, which only parses.

## Who leaves a shared circuit?

At first only a bulk stream moved. Its obsolete cells stay queued on the old circuit, and a chat stream
behind them once got no byte for 8 s on a machine that was short of CPU. Now the remaining streams move
as well. The evidence for the gain is weak:

| Case | Only bulk moves | All move |
|---|---|---|
| Chat shares a circuit with six stopped transfers: p99 (one run, busy machine) | 452 ms | 183 ms |
| 40 shared downloads start beside 100 others: added p99 including the first 2 s (two runs) | 116, 382 ms | 249, 308 ms |
| `shared-circuit.toml`: added p99 | 11.6 ms | 14.5 ms |
| `page-load.toml`: p50 | 1,332 ms | 1,306 ms |

It stays because it costs nothing measurable, and bounds the worst case by a build instead of a queue.

### When the circuit is slow

The client called a stream bulk after 48 KiB in bulk cells, with no gap over 0.5 s. Among 160 downloads at 50 Mbit/s, seven streams on one
circuit get under 5 kB/s each. They were separated late or never, and the chat among them was 19 to 28 s late for as long as the load lasted. We
found this in the control run of another experiment.

| Option | Verdict |
|---|---|
| A smaller threshold, or a longer gap | Not built: enough streams on a slow enough circuit defeat any threshold per stream |
| Separate all active streams after 1 s of bulk | Not built: a page of many small streams would build a circuit for each |
| **Separate them when the circuit's demand is sustained**, after 3 s (`5cf8c0d`) | A page load has ended by then |

A stream keeps its demand on its next circuit, so the chat was then still ranked as a long download, with a backlog. It now keeps it only
from a circuit that it had alone. The chat's added p99 in ms:

| | Before | Separation | And no inherited demand |
|---|---|---|---|
| `shared-slow-circuit`, from 8 s | 6,536, 6,554, 6,409 | 8, 7, 6 | 9, 13, 8 |
| The same, from the downloads' start | Not run | 1,864, 1,945, 1,660 | 1,805, 1,816, 1,484 |
| One shared download and 48 other transfers on symmetric 10 Mbit/s relays, from 6 s | 6,968 | 3,266, 4,007 | 71, 64 |

So a chat that shares a circuit with downloads is still about 2 s late once. Separate proxy credentials avoid that.

## The heartbeat timeout

With a heartbeat every 1.5 s and a timeout of 4 s, the worst resume took 4.76 s on quiet machines, and
5.02 to 5.37 s on busy ones. The timeout has to exceed the interval plus a tolerated pause of 2 s, so
margin costs heartbeats: 1.25 s and 3.7 s gain 300 ms for 20% more of them (9decbc8). The worst of nine
runs on a busy machine is now 4.69 s.

## A bulk stream resumes alone

A resume used to join any circuit with the stream's key, so each fault undid the separation above: the download
resent its data ahead of the other streams, and then all of them moved again. On starved cores the independent check
saw five requests reach the 30 s open timeout, all with the key of two bulk streams. We did not reproduce that run.
A stream that had its own circuit now gets one again, which also spares each stream a second new path.
