# Which interface is slowest

The scenarios time long-lived streams through SOCKS. Users also upload, use `connect` and endpoints,
and open many short streams. `cargo bench -p finchway --bench interfaces` times those through
`testnet up` and compares every byte.

All figures are from 10 cores of an AMD EPYC virtual machine, on loopback, while builds ran on the same
cores (load average 8 to 25 on 32). They rank the interfaces; a difference below about 30% is noise.

## Results at 888f942, three runs

| One stream, 1 GiB | Download, s | Upload, s |
|---|---|---|
| SOCKS | 2.35, 2.20, 2.37 | 1.90, 2.81, 2.36 |
| Endpoint | 2.36, 3.19, 2.42 | 2.37, 3.32, 2.36 |
| `connect` | 2.98, 3.13, 3.27 | 3.52, 4.43, 4.22 |

| Open, send 100 B, fetch 1 kB, close | p50 alone, ms | Streams per second, 32 at a time |
|---|---|---|
| SOCKS | 2.1, 2.3, 2.6 | 5,469, 2,638, 5,184 |
| Endpoint | 2.5, 3.7, 2.3 | 5,822, 4,118, 4,348 |
| SOCKS, a circuit each | 2.0, 2.7, 2.7 | 2,290, 1,189, 2,089 |
| `connect`, a process and a circuit each | 6.8, 12.6, 8.0 | 1,093, 438, 960 |

| 10,000 exit connections | Time, s | Client CPU, s | Exit RSS, MiB | Client RSS, MiB |
|---|---|---|---|---|
| Open | 1.14, 1.98, 1.25 | 1.1 to 1.2 | 23 | 82 |
| Idle | 5 | 0.13 to 0.15 | 23 | 82 |
| Fetch 10 kB on each at once | 1.53, 2.15, 1.60 | 1.0 | 124 | 102 to 118 |
| 5 s after closing all | | | 64 to 124 | 102 to 118 |

A rolling restart of three guards and three middles (50 Mbit/s each, 20 downloads, 10 interactive
streams) broke no stream. The longest pause was 37, 41 and 47 ms for an interactive stream, and 502,
258 and 252 ms for a download. A loaded relay took about 4 s to drain.

## What that led to

**Many streams that wake at once** were the worst case. In the first two runs (8b194ce) the 10,000
fetches took 2.1 and 4.0 s and 1.6 s of client CPU, ten times the cost per byte of one download. The
profile was flat and mostly in the kernel's TCP code. A change to the data path brought it to the 1.0 s
above. At 888f942, RSS still did not fall after the burst, and an idle stream cost the client 7 KiB
against 1.5 KiB at the exit.

**`connect`** was the slowest transfer. It copies with two blocking threads and 256 KiB buffers, which
I had expected to be enough, but a pipe holds 64 KiB, so the processes woke each other four times per
buffer. Alternating runs with `F_SETPIPE_SZ`:

| Pipe capacity | Download, s | Upload, s |
|---|---|---|
| 64 KiB, the default | 3.99, 4.37, 5.60 | 5.43, 4.21, 4.67 |
| 256 KiB, chosen | 2.11, 3.44, 3.08 | 2.53, 2.83, 2.71 |
| 1 MiB | 2.53, 3.31, 2.23 | 2.96, 2.72, 2.23 |

At 256 KiB it is level with SOCKS in the same runs. More gains nothing measurable, and is more queue
ahead of a keystroke in an SSH connection that also copies a file. `splice` was not tried: it holds the
pipe's lock while it waits for the socket.

**A short stream through `connect`** takes 6.8 ms, against 2.0 through SOCKS with a circuit of its own. Starting and ending the
process without any stream takes 3.3 ms, and `/bin/true` 1.2. The profile is flat: the loader, 290 page faults and their teardown.
We changed nothing.

## `connect` and the end of a stream

- A socket reports a reset once. If the uploading thread takes that error, the downloading thread reads
  an ordinary end of file. So the exit status waits for both directions.
- The kernel closes a killed process's socket cleanly, which would make a truncated upload look whole.
  `SO_LINGER` is therefore zero until standard input has ended.
- When standard input and output are one socket, closing one descriptor signals nothing, so `connect`
  calls `shutdown` too.
