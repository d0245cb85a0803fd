# The wake-up tick

At 50 Mbit/s a relay woke 3,000 times a second and used as much CPU as Tor. The design prototype halved that with one wake-up per
1.5 ms, at no visible cost, since added p99 was 10 ms anyway. The target is now 6 ms, and an exchange passes six writes, each of
which waits for up to a tick.

Added p99 in ms, median of ten seeds in virtual time (`ded9f7a` has the 1.5 ms tick on slow lines):

| Tick | Three 50 Mbit/s uplinks | Its added p50 | Its Mbit/s | `symmetric-10` | `many-links`, fq_codel uplink |
|---|---|---|---|---|---|
| None | 5.2 | 1.1 | 40.9 | 19.4 | 6.7 |
| 0.7 ms | 5.6 | 2.9 | 41.6 | 20.6 | 6.4 |
| 1.5 ms | 9.5 | 4.5 | 42.1 | 22.6 | 11.1 |

So there is no tick up to 25 Mbit/s, 0.7 ms at 50, and 1.4 ms from 200. Latency decided this, and **the target of a third of Tor's CPU is missed**.
Cores of guard, middle and exit together on symmetric lines, in real time. Each triple of runs shared one 8-vCPU guest:

| Mbit/s | Finchway | Release 0.1.0 | Tor | Median ratio to Tor |
|---|---|---|---|---|
| 10 | 0.29, 0.37, 0.26 | 0.25, 0.32, 0.27 | 0.25, 0.33, 0.32 | 1.12 |
| 50 | 0.39, 0.65, 0.61 | 0.38, 0.43, 0.60 | 0.39, 0.83, 0.78 | 0.78 |
| 200 | 0.81, 0.94, 0.91 | 0.91, 0.87, 0.82 | 1.61, 1.54, 1.43 | 0.61 |

In an earlier batch the tick alone saved a third at 200 Mbit/s (0.51 against 0.81) and a fifth at 50 (0.53 against 0.66, on unequal
hosts). The total is unchanged, presumably because the receiving side now does more. With a 1.5 ms tick the profile of a middle is flat: the
emulated network's softirq takes 22%, and cryptography about 4%. The prototype's three paced forwarders without cryptography took 0.21
cores at 50 Mbit/s with a 1 ms tick, so we are two to three times above that floor. We did not rerun them.

Not built: aligning a relay's tick with the bursts that it receives, and a longer tick while no low-rate circuit is active.

## Idle windows

On the idle busy relay, p99 is still 10 to 12 ms above the median (two runs). A 14 kB answer fills the ten segments to which Linux
resets an idle socket, so any other unacknowledged segment costs part of a round trip. We know no socket option that turns the reset off.
BBR avoids it but paces the burst, and `tcp_slow_start_after_idle` belongs to the whole host. This is unsolved.
