# A surge of first requests stalled another client's download

**Found by** an independent model's test of [the fix for split requests](n-surge-splits-request.md), which caused it.

**Symptom.** At a privileged exit with a downlink of 10 Mbit/s, one client sends 300 first requests for 60 kB. Another client's running download had a gap of 6.2 and 7.7 s, against 1.1 and 2.3 s before that fix.
The host was overloaded in all four runs. With 120 requests, the gap was 1.8 to 3.4 s, against 0.5 to 0.75 s. Chat was unharmed.

**Cause.** A first request keeps its window, so it takes a lease of a whole first flight, and requests precede turns. Late turns keep 12% of the line.
Each answered request joined those turns, so the earlier download shared that 12% with hundreds of others.

**Fix.** In a long surge, an answer that has filled its first window gets no turn until the requests that were held at that moment have left.
Later requests do not extend the wait, and the oldest overdue request gets every second release, so a lasting backlog starves no transfer.
Answers whose windows were withdrawn are not deferred.

## Steps

The running download's longest gap in that test, in two surges each. These are single runs in real time on a busy host.

| Step | Requests | Longest gap |
|---|--:|--:|
| Before | 300 | 4.3, 4.5 s |
| Defer once a request is overdue (0.7 s) | 200 | 1.30, 1.31 s, during the surge |
| Also defer if a measured rate predicts that, so that the first answers take no turns either | 200 | 1.00, 1.11 s, at about the end of the held requests |
| **Also space the resumptions while other turns wait** | 300 | 1.09, 1.10 s; at most 0.51 s in the first 6 s |
| The same | 120 | 0.46, 0.47 s |

A resumed transfer at first led the progress floor as a new one. Recording an empty service for it lowered the unit model's longest gap from 0.9 to 0.7 s.
The spacing assumes that a first turn brings about 4.5 kB, which we took from the offsets of retransmissions and did not tune.
A larger share for late turns was not tried: it would delay the last first bytes by the same factor.

## Cost

The surge's own transfers pause for longer after their first window: up to 8.3 and 9.0 s with 300 requests, against 5.7 and 6.1 s. Their last first byte comes after 5.7 and 6.1 s, against 9.0 and 9.2 s.
So their longest wait is about the same, and so is the surge's duration of 20 to 22 s. Another client's download that starts during the surge is deferred with them.

| Longest gap in virtual time | Before (seed 41, newest kernel) | After (the same) | After (seeds 1 to 3, three kernels) |
|---|--:|--:|--:|
| `cold-wake` | 660 ms | 685 ms | 625 to 719 ms |
| `staggered-wake` without the privilege | 766 ms | 735 ms | 731 to 777 ms |
| `used-wake` | 774 ms | 776 ms | 777 to 807 ms |
| `surge` | 1,852 ms | 1,744 ms | Not run |

With seed 41, chat's excess p99 went from 33 to 47 ms in `surge`, and from 65 to 76 ms in `used-wake`. `staggered-wake` carried 6.5 Mbit/s, against 7.0. One run cannot tell those from noise.

## What remains

With 300 requests at 10 Mbit/s, the running download still misses P4 by 0.1 s, while the surge's transfers resume. A round of 301 turns alone takes 0.6 to 0.8 s there.
An upgrade forgets the deferrals. [Turns at a bounded rate](../surges-without-withdrawal.md#turns-during-a-surge) have since replaced them.

**Tests.** `running_download_moves_every_second_during_a_surge_of_first_requests` failed before. `a_lasting_backlog_of_requests_starves_no_new_transfer` fails if the deferral lasts until no request is held.
