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

## Wrong guesses

**The first window takes twice its size.** That is what the exit gives the buffer, and the case passed with 90 and 93 of 96 MiB. But `ss` showed buffers of 73 kB: segments of 2 kB took four times their payload, and the exit
enlarges a buffer until it advertises the whole window. With four times the window, the case had 33 MiB resident and 35 MiB in sockets. The allocator's overhead then needed another 15 KiB.

**An upgrade only copies the buffers.** In a cgroup of 256 MiB, the blocked exit had 105 MiB before an upgrade and 163 after it. With 96 MiB and about 1,000 blocked streams, four upgrades in a row gave these MiB, one run each:

| Version | Resident | In sockets |
|---|---|---|
| With the reservation alone | 78, 96, 106, 112, 110 | 65, 79, 85, 91, 95 |
| Nothing grows until all restored streams are charged | 71, 66, 59, 57, 56 | 48, 62, 70, 74, 81 |
| And a request widens no window beyond the stream's share | 59, 68, 69, 74, 69 | 46, 54, 55, 59, 62 |

The first restored streams had seen an empty budget, and took base windows. We blamed the rest on [the repair of overflows](k04-overflow-stalls-download.md), and narrowed its condition in the second row, to little effect.
The cause was an older bug. Each request widens the window beyond the unread bytes, and after an upgrade any waiting upload is a request. A client that never reads and sends a byte every 2 s could do the same without an upgrade.
A restored stream now also charges what its socket's send buffer still holds.

We first suspended growth in `publish_counts`, which the periodic timer calls too. An existing test caught that: a download took 18 s instead of 1.4.

**Transfers can live on what the reservations leave.** An independent test filled the total with idle streams, and another user's download fell from 1,460 to 30 kB/s.
Admission now ends an eighth of `max_queue_memory` earlier, and transfers keep that eighth even if inherited streams exceed the total.

That was still too little at small limits. A window gets a sixteenth of its pool, and less as that fills, so 4 MiB allowed under 180 kB. Transfers now keep half of the limit, up to 16 MiB.
At 32 MiB, that adds at most 9 MiB to the 64 of the total, where the manual allows 96. So it costs no stream.

The copy itself remains. The default leaves room for it. In a cgroup of 256 MiB (virtual time), the released version was killed when its 3,000 streams woke. The fixed one admitted 914, and peaked at 109 MiB while they were blocked, and at 132 in an upgrade.

## The default on a large host

Each open stream has 16 KiB of credit and a server's window of 18 kB, which cannot be taken back. For 30,000 streams that is 1 GB of payload alone, beside 330 MiB of state. So 512 MiB cannot hold them,
and at first any limit from the default on borrowed the host's memory. Now every limit binds, and the default is what the host has room for, up to 8 GiB. Queues and buffers keep 512 MiB of it, so no threshold has moved.

Counting whole reservations would have left a host of 4 GiB 19,000 streams. Their part in the kernel therefore counts only up to the maximum of `tcp_mem`.
`minimum_windows_fit_the_default_limit_on_a_large_host` was the expected failure, and asserts the computed total.

Cost: an exit whose file sets 512 MiB on a large host admits about 3,500 streams instead of 30,000. One with 1 GiB of RAM and the default admits about 4,000 instead of 8,000, by calculation.

## Test

`an_exit_stays_within_its_memory_if_all_its_idle_streams_wake_and_block`, which reaches 132 of 80 MiB without the fix before it stops, and also upgrades the exit three times. `requests_add_no_windows_beyond_the_memory_share_of_a_reader_that_has_stopped` covers the requests.

## Cost

A node with a low limit or in a small cgroup admits about a quarter to a sixth as many idle streams.
