# F28: an exit can mark a circuit with tiny `Data` cells (open)

From the records and the threat model.

**What happens.** An exit can put each byte of a stream into a cell of its own. A colluding guard counts the cells, and the application sees nothing wrong.

**Attempt.** We made the client close a circuit after 64 cells with under 16 bytes of data, plus 20 a second. It closed the circuit of a mock exit that sent 200 such cells.
It also closed four healthy circuits in 2 s for an honest server that wrote one byte every 2 ms, as a terminal's echo or a progress bar may. We removed it.

**Why no filter can do it.** The client never sees how the server divided its writes. For each sequence of tiny cells from a hostile exit, an honest exit sends the same when its server
writes those bytes at those times, which promise P3 forbids it to hold back. A limit that admits every honest sequence thus admits the mark, and a lower one breaks streams. A mark needs only
some tens of bits, which fit any burst allowance, or the timing of full cells. Only cover traffic at a constant rate would close the channel.

**A second review** tried to refute that.

| Defence | Why the mark survives |
|---|---|
| A bound on short cells that honest exits keep by merging writes | Under a bound of *n* a second, the exit chooses any count up to *n*: log2(*n*+1) bits each second. Only *n* = 0 closes that, and holds back a keystroke's echo |
| The exit states the sizes of its reads | That is its own claim |
| The middle merges cells | It cannot decrypt them |
| Only large cells | Their number and times remain, and an exit can delay them as a slow server would |

In the last case the client receives exactly what an honest exit sends for some server, so no check at the client can reject it.

**What holds.** Cells without data are limited, and every other cell delivers at least a byte or uses a departed stream's credit. The threat model lists the channel.

**Tests.** `client_closes_a_circuit_whose_exit_splits_data_into_single_bytes` is expected to fail. `server_may_write_one_byte_at_a_time` keeps the honest case working.
