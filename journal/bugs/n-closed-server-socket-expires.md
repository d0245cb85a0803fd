# A suspected loss in `connect` was the server's own kernel

F3's reproduction script once truncated one `connect` download of 20 on a starved machine. Six runs side by side on four busy cores repeated that twice, both at 2 MB.

`connect` passes on the end of its input, and the script's server then closes its socket with unsent data. The script lowers `tcp_rto_max_ms` to 1 s, so Linux aborts that socket
after seconds of a zero window. Whatever the buffers on the way have not taken by then never reaches Finchway.

We compared 12 sizes from 450 kB to 4 MB, with a pause of 50 s, in three runs on one busy core:

| Server | Truncated over plain TCP | Truncated through `connect` | `TCPAbortOnTimeout` |
|---|--:|--:|--:|
| Closes its socket | 33 of 36 | 4 of 36, each reported as a reset | 37 |
| Keeps it open | 0 of 36 | 0 of 36 | 0 |

The kernel's aborts equal the truncated downloads in each run, so we changed nothing.
