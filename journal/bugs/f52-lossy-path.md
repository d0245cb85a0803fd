# F52: a download stalled for 1.3 s on a lossy path

**Found by** the release sweep. On the reworked rate controllers, `saturated-path:lossy` had a gap of 1.32 s in 2 of 4 runs.

**Cause.** The exit closes and reopens each server's window about 25 times a second, and TCP never repeats a window update. If one is lost, the server
probes after 0.2, 0.6 and 1.4 s, and Linux answers only one probe in 500 ms. So a lost update and a lost answer cost 1.4 s. At 0.5% loss and 25,000 turns, that is expected in
about every second run. We traced the single losses, and inferred the double one from the gap's length.

**Fix.** For 20 s after any late refill, a closed window reopens with two updates. Linux announces a window that has doubled, even after a peek. So the exit enlarges the buffer in
steps and peeks, which announces up to half of the window, and the read announces the rest.

| Refills over 100 ms, after a closed window | Linux 6.1 | 6.12 |
|---|---|---|
| One update (all turns) | 71 of 16,378 | 59 of 14,418 |
| Two steps | 8 of 3,872 | 37 of 10,715 |
| Five steps | 12 of 9,904 | 1 of 12,273 |

Two steps overshot half of a three-segment window, so the read was no doubling. The final seven steps start lower, for 6.1, and were not counted.

**Not possible or not built.** A keepalive probe's window is ignored, and `TCP_QUICKACK` sends nothing unless an ACK is pending. Buffering 0.6 s of each download would hide the
stall, but not behind a full downlink, and it would slow cancellations.

**Test.** `half_of_a_closed_window_is_announced_before_its_bytes_are_read`, on real sockets. It fails without the steps.

**Result.** The longest gap was 83-177 ms in 8 runs (4 unused seeds on both kernels, virtual time), against 456-1,326 ms in 4 before. Real time was not run.

**Cost.** One more ACK and about 40 system calls for each closed window, while the exit suspects loss. Goodput stayed at 40 Mbit/s.

**Still possible.** A window under three segments has no half that holds a segment, and the first loss in 20 s meets a single update.
