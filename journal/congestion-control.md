# Kernel congestion control

Single runs on 4 vCPUs of a shared machine, often two at a time. Delays are in ms, rates in Mbit/s.
[lossy-paths.md](lossy-paths.md) has the rest of the work on loss.

## Without loss: Reno

The pacer already sets the rate, so the kernel's algorithm should stay out of the way. BBR does not: it paces each socket,
and holds four packets in flight for 200 ms every 10 s (`PROBE_RTT`).

| Host default bbr | Added p99 | Bulk | Longest bulk gap |
|---|---|---|---|
| `saturated-path`, host's choice (as in `079b6a9`), two runs | 55, 99 | 39.8, 40.2 | 282, 268 |
| `saturated-path`, Reno per socket, two runs | 9.6, 9.2 | 41.3, 41.7 | 74, 43 |
| `saturated-path`, CUBIC per socket | 9.4 | 40.9 | 90 |
| `slow-client`, host's choice / Reno | 117 / 4.5 | 40.6 / 41.0 | 73 / 72 |

CUBIC is as good as Reno, but an unprivileged process may not select it where BBR is the default. Reno is always allowed.

We first selected Reno after the handshake. That is too late: `bbr_init` turns on the socket's pacing timer, and no later
algorithm turns it off. Since `370f5f2`, sockets select Reno before `connect` and `listen`.

## With random loss: BBR, whatever the default

At 0.1% loss and 50 ms, plain CUBIC gets 9-11 and BBR 92. A lossy socket first took the host's default (`2ce8411`), in the
belief that nothing else was permitted. But BBR is registered as `TCP_CONG_NON_RESTRICTED`, so any process may select it
once its module is loaded.

| `lossy-path`, host default cubic | Bulk | Chat p50 / p99 | Longest bulk gap |
|---|---|---|---|
| The host's default (`6417650`) | 6.6 | 90 / 173 | 600 |
| BBR | 40.4 | 89 / 168 | 251 |
| BBR, selected again every 7-9 s so that `PROBE_RTT` never comes (`9db6ef8`) | 40.7 | 90 / 145 | 80 |

The old rule changed the algorithm only after 0.5 s with a full window. A socket with only interactive traffic never met
it, and stayed on a Reno window of two to four segments. A window below ten segments now counts as limiting too.

## With loss at a full FIFO: not BBR

Selecting BBR on every lossy socket broke two cases, neither of which a scenario with random loss shows.

**A FIFO shorter than the in-flight cap's target.** `short-fifo` has a 20 Mbit/s downlink with 4 ms of buffer:

| Design | Chat p99 (89 when idle) | Use, % | Drops in 20-30 s |
|---|---|---|---|
| CUBIC (`6417650`) | 134 | 90 | 25 |
| BBR (`9db6ef8`) | 265 | 99 | 869 |
| BBR; a round with heavy loss cuts the cap to rate x (minimum RTT + 1 ms) for 5 s | 129 | 87 | 150 |
| The same with 3 ms, two runs | 147, 170 | 89 | 178, 452 |
| **CUBIC after a second of over 2% loss** (`fbc1c03`), three runs | 132-152 | 83-96 | 34-191 |

The cut of the cap was not committed. It overflowed the FIFO again every 5 s, and was a second loss-based controller beside
the kernel's. The last design is an experiment instead: overflows alone keep CUBIC's window above half of the path, so a
window below a third shows that the loss is random, and the socket returns to BBR and tolerates that ratio. At 4% random
loss and 50 ms, one download got 56 with it and 32 with the cut.

**Another sender's queue.** BBR's window is twice its rate times the *minimum* RTT. Behind a longer queue that window lowers
the rate, which lowers the window. `greedy-flow` fell to 8 in three of nine runs. With CUBIC while the RTT exceeds twice the
minimum plus 20 ms (`124af38`), three runs gave 18.3-20.4.

In a test network the daemons may always select CUBIC, because they own their namespace. An unprivileged daemon on a host
whose default is BBR gets Reno in these two cases, which we have not measured.
