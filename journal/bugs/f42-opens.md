# F42: opens after an exit's restart, and behind a 4 s FIFO

**Found by** the promise checks ([findings 13, 17 and 21](../promise-check-failover.md)). F42's abandoned opens are in [F14](f14-client-resets.md).

## Success and then a reset after a restart: reproduced, and required

We opened a stream with early data every 30 ms, and killed and restarted the only exit 16 times, half of them during a cut. Of 3,955 streams, eight that started after the new process had been spawned got success and a reset,
and no byte of theirs reached the server. All eight followed a cut, and started within 60 ms of the spawn.

The cut hides the old process's death, so the client sends the request into a circuit that still looks alive. The new process accepts a repeated open only if it was first sent after its own memory of tokens began.
These were sent earlier, or too close to tell. The old process may have delivered them, so a retry could run a request twice, and a failure reply could be a lie. Success and a reset is what the docs promise for this case.

The window is the daemon's start-up time plus the delay of the new circuit's last handshake reply, which is the uncertainty of the comparison. A loaded circuit would explain the recorded 0.7 to 1 s, but our network had no delay, and we did not confirm that.
Closing the window would take a write to disk for each token before its stream connects. Nothing was changed.

## Opens that time out behind a 4 s FIFO: not reproduced

The open timeout has since been made to grow with the round trip (`open_timeout_grows_behind_seconds_of_queue`). In virtual time on Linux 6.12, no stream failed in 22 runs of 300 s:

| `bloated-client-line` | Seeds | Failed streams | Chat's p99 over twice plain TCP's |
|---|---|---|---|
| As it is | 9100 to 9111 | 0 | 5 of 12 |
| With 10 Mbit/s relays, and a fetch with new credentials every 5 to 10 s | 9100 to 9109 | 0 | 4 of 10 |

The last column is the rest of finding 17, and stays open. The FIFO is filled by other programs, and plain TCP waits for seconds there too. One run of the second row had a false teardown.

## Open: refused opens in `fault-random-moves`

Of ten runs of 60 s, on five seeds and both kernels, one had 18 failed opens. The same seed had a refusal p99 of 123 ms on the other kernel, where a guard refused for `bandwidth` and `interactive_burst`.
One seed had a [teardown of over 5 s](f46-late-teardowns.md) on both kernels. We tried nothing beyond the [earlier changes](../false-refusals.md).

Sixteen later runs of 45 s had no failed open, so there was none to trace. [Spare circuits](n-spares-take-slots-of-a-burst.md) caused false refusals in another scenario.
