# Datagrams

## The problem

mosh, calls and DNS tools need UDP. Beside the proxy they bypassed Finchway, and `finchway run` refused them. The targets were that real mosh
survives the loss of any relay, that 50 datagrams a second across `symmetric-50` gain under 30 ms at p99 and lose under 1%, and that an exit cannot flood a silent host.

## How a datagram travels

| Option | Result |
|---|---|
| Unreliable messages, or a stream that skips lost data at a move | Rejected on paper. The receiver rejects a gap in offsets, and relaxing that could drop TCP bytes or join parts of two datagrams. The links are TCP anyway, so nothing between relays could be dropped |
| A reliable stream of records, with the window in the engine | The first plan. Not built: streams acknowledge after 48 KiB or 10 s, so the engine would need a second policy for acknowledgements, a second rule for reads, and both in the saved state of an upgrade |
| A reliable stream of records, with acknowledgements as records | Chosen. The engine only checks the extension. An acknowledgement costs 10 bytes, and shares a cell with the next datagram in a call |

The cost is that datagrams pass through a task at each end, on the control threads, instead of staying on a worker. At the exit that also bypassed the scheduler, so its worker [now sends them](bugs/k05-datagrams-bypass-scheduler.md).

## The window

A stream's own window is 64 to 256 KiB, which is seconds of a call. So a flow has a smaller one: the delivery rate times the minimum round trip plus 50 ms, plus 4 KiB.
One record at a time is timed, so the state has a constant size whatever the peer acknowledges.

- The window falls only if the sample shows a queue. Otherwise a pause of the application would shrink it before each key frame of a video.
- A plain ten-second minimum of the round trip would, under lasting overload, adopt the flow's own queue and grow by 50 ms each time. A minimum that never expires would starve a flow that has moved to a longer circuit.
  So it expires only while the flow drops datagrams, and the window is halved for the next sample. Both failures are from reasoning; neither variant was run.

On a simulated line with a round trip of 120 ms, and 200 kB/s offered for 40 s:

| The line's rate | Delivered in the last 30 s | Largest added delay |
|---|---|---|
| 400 kB/s | All but those still in flight | 3 ms |
| 100 kB/s | 98.6% of the line | 120 ms (target: 150) |

## Losing the exit

A flow is not reopened. It ends, and the program's next datagram opens another, as with a NAT. The server cannot use a new address before a datagram has come from it, so an earlier open would gain only one round trip.
This one rule covers a killed exit, an upgrade, the idle timeout and a restarted client.

A paused or cut-off exit resets nothing, and a stream waits for it: without a timeout of its own, a flow needed about 60 s to leave a paused exit. So a flow ends after 5 s without an acknowledgement. The time from a keystroke to its answer in mosh 1.4.0, on loopback, in one run that polled every 20 ms:

| Fault, just before the keystroke | Answer after |
|---|---|
| The guard is killed | 40 ms |
| The middle is killed | 40 ms |
| The exit is killed | 219 ms |
| The exit is paused | 5.07 s |

The mosh test passed without that timeout too, probably because mosh changes its source port after 10 s without an answer, which opens another flow. So the SOCKS5 test pauses an exit as well.

## Inside `finchway run`

| Option | Result |
|---|---|
| Hand the client a transparent UDP socket per flow, as for TCP | Not built. It must bind the destination's port, which conflicts with a program that uses the same port, and it needs a thread inside the namespace. Datagrams that are already queued at the listener need a second route. And once the listener has taken a datagram, nothing can refuse it |
| One listener, a Unix socket pair per flow, and raw packets back | Chosen. The raw socket also sends "port unreachable", so `dig` fails at once where no exit allows it, as it did before. It costs one more process on the path, about 0.25 ms per round trip |

The ICMP error is sent only if the flow never opened. After a lost exit it would make a connected socket fail although the next datagram works.
Port 443 is left to the kernel's own refusal, so that a browser causes no message for each site.

## One client's share of an exit

The 1,024 flows were a pool in which one holder gets 7/8 of what is free. But the holder was a circuit, which has at most 256 streams and costs nothing, so one client's circuits took all of them, and the exit refused everybody else.

| Option | Result |
|---|---|
| A lower limit per circuit | Rejected on paper. It only raises the number of circuits needed, and limits an honest run at an idle exit |
| A limit per previous hop | Rejected on paper. A client chooses its middles, and would exclude everybody who shares one |
| Eviction from the circuits with the most flows | Chosen. A flow survives eviction, with a new source port. A circuit evicts only from one that has at least two more, so shares settle |

With one flow on each of 1,024 circuits, nobody has more than another. So a circuit's first flow always evicts, and takes the least recently used flow.

## Measurements

`symmetric-50:call` has four calls of 50 datagrams a second, of 160 to 200 bytes, beside the 40 downloads and 40 chat streams. The figures are round trips in virtual time; the idle median is 76 ms.

| Linux | Seed | Excess p99 | Lost of 5,800 |
|---|--:|--:|--:|
| 6.12 | 1 | 6.6 ms | 0 |
| 6.12 | 2 | 5.8 ms | 0 |
| 6.1 | 11 | 7.0 ms | 0 |
| 6.1 | 12 | 5.5 ms | 0 |

Two runs in real time, on two cores of a machine with a load of 40 to 100, missed the emulation's own target and so are no result. They lost no datagram; their excess p99 was 44 and 65 ms,
and in the second that of the TCP chat was 61 ms.

A release build of `fe0f63ac` then ran on 16 cores of a 32-core AMD EPYC guest, in [the headline's second batch](headline-latency.md#a-second-batch-against-030). All three runs passed every check, including `emulation.*`. Times are in ms:

| Seed | Idle median | Idle p99 | Loaded median | Loaded p99 | Loaded maximum | Excess p99 | Lost of 3,000 under load | Downloads, Mbit/s | Relays' CPU, ns per downloaded byte |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 93401 | 77.7 | 79.8 | 80.4 | 83.5 | 88.2 | 5.8 | 0 | 39.4 | 101 |
| 93402 | 77.6 | 84.3 | 80.3 | 92.3 | 110.8 | 14.7 | 0 | 37.4 | 114 |
| 93403 | 77.5 | 79.3 | 80.3 | 83.3 | 85.1 | 5.8 | 0 | 39.4 | 102 |

On loopback with 18 relays on two cores of a loaded machine, in a debug build, one run:

| Interface | First answer | Median round trip, 20 and 1,400 bytes | Echoed at 1,000 and 5,000 datagrams of 1,200 bytes a second |
|---|---|---|---|
| Direct | 0.5 ms | 0.08, 0.07 ms | 100%, 100% |
| SOCKS5 | 15 ms | 0.64, 0.73 ms | 100%, 99.7% |
| `finchway run` | 8 ms | 0.85, 1.02 ms | 100%, 99.8% |

There, one exit of six allowed the destination, and all eight new paths found it.

## Left open

- The first datagram waits for the exit's `Opened`, so a DNS query takes two round trips of the circuit.
- The exit's downlink estimate sees the datagrams that enter a stream, but not those that it drops. Closing a flow that drops most of its bytes for 5 s bounds that.
- Circuits cost nothing, so one client can take nearly all flows. They [yield to TCP streams](bugs/k06-closed-udp-sockets-fill-exit.md).
- Endpoints and hidden services accept no UDP.
