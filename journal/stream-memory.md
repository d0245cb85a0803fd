# Reserving a stream's memory

## Problem

With default settings and no fault, nodes [reset streams that were being read](bugs/n-steady-downloads-evicted.md), and the kernel killed an exit
in a small container. Three kinds of memory were promised and not counted:

- 256 KiB of credit for each download and 64 KiB for each upload
- up to 256 KiB in each direction of a stream's socket, and whatever autotuning added before the data arrived
- the difference between the default of 512 MiB and what the host has

A client also had no admission at all. Refusing alone would not do: 5,000 sessions with 256 KiB each are 1.25 GB, and 30,000 streams at an exit
leave 9 KiB each once their state and circuits are paid for.

## Options for credit

Only the last was built. The others fail by arithmetic.

| Option | Why not |
|---|---|
| A small fixed window | Every first answer of 100 kB takes two more round trips, also on an empty node |
| Reserve the full window, smaller for later streams | Credit cannot be withdrawn. About 1,300 idle sessions take all memory for good, and every later download starts at the minimum |
| Let the reservation of an idle stream lapse | Sessions that open first and download later are overcommitted again |
| An idle sender always returns its credit | One more cell after every pause, and a round trip for the next upload, also on an empty node |
| Drop what does not fit, and have it sent again | Needs a message that withdraws a confirmation, because a move resends only from the confirmed offset |
| Reserve even the minimum at an exit | That minimum would be 4 KiB, so a low-rate burst of 16 KiB waits for credit, against P3 |
| Raise the default to 2 GiB | Helps no small host |
| **Reserve the full window while memory is free, and take it back when it is not** | |

## Design

A stream starts with 16 KiB. `Open` and `Opened` already carried a credit limit, so the receiver puts the full base window there while under half
of the elastic memory is used. That costs no round trip and no field. Above 35%, it sends `Reclaim` for credit that has been unused for 10 s.
Data for the peer may be a request, so it carries a new grant when there is room.

The same message solves a second problem. A resend buffer had a floor of 48 KiB, because the peer acknowledges less only after 10 s, and 30,000 such
floors are 1.4 GB. After a `Reclaim` the peer acknowledges promptly, so the floor is 12 KiB.

The socket's send buffer is charged, and without spare memory its bytes earn credit only once the application's TCP has acknowledged them. So a write
never adds to a stream's memory; only a grant does.

| Total | What happens |
|---|---|
| 50% in buffers and credit | No backlog grows. Each stream's share already falls as `1 / n` before that |
| 70% with state | Streams that keep moving stop growing too |
| 75% | Resend buffers fall to their floor |
| 80%, or no room for every stream's floor | New streams are refused |

One of the three eviction rules is deleted: the one that closed slow streams at 75% to keep admission open, with its three kinds of holding. A stream now
counts as stalled only after the time that a reader of 4 kB/s needs for a window and a step of its own buffer, which is at least 64 s instead of 8.

**`tcp_mem`** can be read only in the initial network namespace, which we had not expected. `/proc/net/protocols` shows the host's usage and pressure
everywhere, so a container takes the lowest usage under pressure as the threshold. We did not assume the kernel's default of a sixteenth of the RAM:
an operator who has raised it could not correct that.

## Results

Real daemons on a busy host, one run each unless stated. Every byte was verified.

| Load, with default settings | 0.3.0 | Now |
|---|---|---|
| A client with 2,000 downloads at 10 kB/s and 5,000 sessions | 311 evicted; 684 MiB | None refused or reset; 273 MiB |
| A client with 2,500 such downloads | 597 and 664 reset; 690 and 735 MiB | None in three runs; 200 to 252 MiB |
| An endpoint with 400 | 18 to 82 reset, 78 to 193 refused | None of either in two runs |
| An exit with 30,000 sessions, each on its own circuit (virtual time) | Not run | All admitted in three runs; 327 to 333 MiB |
| An exit in a cgroup of 256 MiB, 200 paused downloads (virtual time) | Killed after 95 to 111 | Peak 80 MiB in three runs |
| An exit with 40 MiB of `tcp_mem`, 400 paused downloads (virtual time) | A new download takes up to 62 s | Refuses after 113 to 124, in three runs |
| `busy-exit`, with the first two repairs below and the earlier server windows (virtual time) | 739 Mbit/s, longest gap 377 ms, 453 MiB | 718 Mbit/s, 711 ms, 330 MiB |

The figures of 0.3.0 with a range come from an independent test.

The time from an open's confirmation to the end of the transfer, in virtual time with 12 ms a hop and free memory. Each cell has the median and the worst of five
transfers, or of three for 30 MB.

| Transfer | 0.3.0, ms | Now, ms |
|---|--:|--:|
| Answer of 100 kB | 192, 222 | 192, 221 |
| Answer of 1 MB | 289, 349 | 290, 330 |
| Download of 30 MB | 1,039, 1,137 | 1,050, 1,146 |
| Upload of 100 kB | 185, 185 | 185, 186 |
| Upload of 1 MB | 303, 312 | 303, 325 |

Beside 5,000 idle sessions, the first version's 100 kB took 111 ms against 110, and its 1 MB 253 against 195.

Each part was also switched off alone in `testing/memory_tests.rs`:

| Without | Result |
|---|---|
| Reserving base windows | All four tests of admitted streams fail |
| The smaller floor of resend buffers | A client and an endpoint with 2 MiB evict 21 and 93 streams |
| Prompt acknowledgements | An answer of 100 kB from an exit without spare memory takes 142 s, against under 5 |
| Reclaiming idle credit | An answer beside 200 idle sessions takes 195 ms instead of at most 185 |
| The window of a reader that keeps up | A download beside 240 slow uploads takes 15.4 s, against 1.2 s alone |
| The `tcp_mem` bound | 39 MB wait in a client's buffers, against under 4 MiB |

## Wrong guesses

The first version lost nothing, but was slow whenever memory was short. Each of these was found by a measurement.

- **Credit may wait for the application's ACK.** No event reports an ACK, and the application delays it until more data comes. A client with 1 MiB downloaded
  0.6 MB/s instead of 66. Releasing 16 KiB without an ACK gave 14. A window of 100 kB then still stalled on the timer, because 16 KiB is below its grant threshold.
  Half of the base window is now released.
- **Only windows need a share.** Resend buffers took a quarter of what was free at each step, and a default receive buffer could always autotune once, to 2 MB.
  261 slow uploads filled a client. After 60, an independent test's download of 3 MB took 12.1 s, and after 500 it took 20. With shares for both, and memory kept
  for readers that keep up, those took 0.8 and 3.2 s (the first takes 1.4 s in the final version), and the client admits 1,246 such uploads.
- **A share suits an exit's resend buffer too.** It ended the read-ahead for slow readers, as [it had once before](bugs/n-slow-reader-blocks-server.md).
  With 32 MiB a server's write blocked for 52 s, against 8 s in 0.3.0. It is 8 s again.
- **Prompt acknowledgements can wait for the timer.** A buffer of 115 kB then moves 570 kB/s on any path. After a `Reclaim`, 32 KiB are acknowledged at once.
- **The node's own share of `tcp_mem` is enough to decide.** In two runs of ten the exit admitted a download that then took 2 s. We suspected pressure from other
  sockets, but could not catch such a run again. A node now also refuses while the kernel reports pressure.
- **A minimum window always ends up in the kernel.** A paced socket may not take it, and the process's own limit then evicted 16 streams in a test. It now counts as
  socket memory wherever it is.

## Cost

- A client can send 16 KiB before `Opened`, instead of 64.
- Without free memory a stream starts at 16 KiB a round trip. Beside 2,000 slow downloads and 5,000 sessions, a new download had about 1.3 MB/s on a loaded host.
- A node with the least limit, 1 MiB, moves 1 to 20 MB/s from a nearby peer, where it moved up to 66.
- Stalled streams keep their memory for a minute longer, and new ones are refused meanwhile if it is full.
- An exit's minimum windows and first flights stay overcommitted. If all its streams wake and block together, it exceeds the limit instead of evicting them.
