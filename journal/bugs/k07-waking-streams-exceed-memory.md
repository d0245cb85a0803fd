# Waking streams took six times `max_queue_memory` (K7)

**Found by** the record J34, from the manual's own admission. An exit with 32 MiB admitted 2,044 idle streams. When both ends of all of them wrote and none read, it had 101 MiB resident and 81 MiB in sockets, where 96 in all were promised.

## Cause

Admission [reserved 12 KiB for a stream](../stream-memory.md), its least resend buffer. A blocked stream also holds a minimum window in its socket, the next in the process, and its server's first window. None of these can be taken back.

## Options

| Option | Verdict |
|---|---|
| Evict blocked streams at the limit | Not built. Streams fill their buffers within a second, but a reader of 4 kB/s looks like none for a minute |
| Shrink idle sockets' buffers at the limit | Not built. The kernel would drop segments within their windows, as in [K4](k04-overflow-stalls-download.md), and the circuits' 16 KiB would still arrive |
| Reserve within `max_queue_memory` | 512 MiB would admit 4,000 streams on any host |
| Raise the default to 4 GiB | Every pool, and what stalled streams may keep, is a share of it |
| **Reserve within a second total** | Chosen |

That total is `max_queue_memory` plus 32 of the 64 MiB that the manual allows beyond it. With at least the default, it is what the host has room for. An operator who has raised the limit for more streams thus keeps them.

## Wrong guess

We first reserved twice the first window for the socket's input, the size that the exit gives the buffer. The case passed with 90 and 93 of 96 MiB. `ss` showed buffers of 73 kB: segments of 2 kB took four times their payload, and the exit
enlarges a buffer until it advertises the whole window. With four times the window, the case has 33 MiB resident and 35 MiB in sockets.

## Test

`an_exit_stays_within_its_memory_if_all_its_idle_streams_wake_and_block`, which reaches 132 of 80 MiB without the fix before it stops.

## Cost

A node with a low limit or in a small cgroup admits about a quarter to a sixth as many idle streams.
