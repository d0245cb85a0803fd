# K66: downloads returned to a collapsed middle

**Found by** an independent model's test: when one of several middles fell to 1% of its uplink, downloads paused for 1.4 to 2.5 s. `collapsed-middle` showed up to 7.8 s.

**Cause.** The downloads leave within 0.5 s. The long pauses came 8 to 15 s later, after they had [returned](../home-routes.md). Only a stall that ended after over 4 s marked a route as slow, and two things defeated that:

- The old circuit was torn down before its stall ended, which looks like an outage. The next circuit over the route took 4 s to build, and the download returned to it. It then waited behind repeated data at 2 kB/s.
- Any further stall or teardown of a circuit over the route removed the mark.

**Fix.** The mark stays until the next of the rare attempts. A build with two overdue handshakes sets it too. One does not, because the end of an outage completes just one.

| Version | Longest gap in virtual time, s | Runs over 1 s |
|---|---|--:|
| Before | 0.6 to 7.8 | 2 of 5 |
| Failed: return only over a circuit without an overdue handshake, and rebuild otherwise | 0.5 to 3.1 | 4 of 10 |
| **The fix** | 0.49 to 0.75 | 0 of 10 |
| The same on three new seeds and three kernels | 0.49 to 0.999 | 0 of 9 |

The failed version returned as soon as the middle's FIFO had drained, since an idle slow relay answers in time.

**Tests.** `transfer_returns_after_one_overdue_handshake_and_not_after_two` and `further_stall_of_a_slow_route_causes_no_return`. The pool's model had reported at most one overdue handshake per build.

**Cost.** After congestion that delays two handshakes of a build, a transfer stays off its route for about two minutes. The cases `delay500`, `delay1000` and `tenth` of `transient-faults` had identical figures with and without the fix, on three seeds each.

**What remains.** The first gap is 0.5 s, where the test measured 0.3 to 0.4 s with 0.3.0. A few downloads still return to a former circuit that drained within 4 s, and pause for up to 1 s there.
