# A short pause tore down the circuits of aborted transfers

**Found by** an independent model's test. Thirty transfers were aborted, and their 5 Mbit/s guard was paused for 1.8 s soon after. Seven such pauses caused 48 teardowns with `probe_timeout`.

**Cause.** A trace at the exit showed a probe that had waited behind the transfer's queued cells since the abort. That is normal, and has no timeout. But the stall notice applied one of 2.8 s,
counted from the start of that wait, so the teardown came 0.8 s after the notice. A live transfer's acknowledgements keep restarting the wait.

**Fix.** Behind an end's own bulk, the wait counts from the notice, as on an idle circuit.

The independent script then had no teardown in its seven pauses, in one run. Just before the fix it had 16 in four.

One of two runs of `fault-random-moves` afterwards had a teardown of 5.2 s, where a cut followed a change of address. We did not establish whether this change contributed.
A sender without an unanswered probe, which is the usual case, has always counted from the notice.

**Test.** `wait_behind_own_bulk_before_a_notice_does_not_shorten_the_tolerated_pause`, seen to fail without the fix.

**Cost.** After a real fault, such a circuit's teardown comes as late as an idle one's.

## Uploads through a guard of 2 Mbit/s

A later test had 19 to 193 teardowns in 4 of 8 runs of this script, with several networks on three cores. We reproduced it only with ten networks on one core.
There, two of five runs had over 300 teardowns. In both, the guard's [estimate had run away](n-uplink-estimate-runs-away.md), and it held 210 circuits instead of about 70.

With that fixed, and no timer changed, six runs on two cores had no teardown. With a draft of the fix and ten networks on one core, four of five runs still had 3 to 21.
Those guards held 81 to 114 circuits, and we did not trace them.

On `61f8337`, four more runs shared three cores with other work. Their 28 pauses caused no teardown, and no gap over 1.93 s. We did not repeat the overload of one core.

Before the fix, streams stalled for up to 7.6 s. The independent model's guess was that a notice's probe waits behind its own circuit's bulk for longer than the 2.8 s that it is allowed.

## That case needs no overload

We wrote `fault-slow-guard` to give it a test. It failed in 12 of 12 runs in virtual time, with 11 to 36 teardowns in those that we read, and never at the first pause.

**Cause.** After a notice both ends probe every 2 s. The uploader's own probe waits for seconds behind its cells, and at 4 kB/s its only input is the far end's probes. So a silence of up to 2 s is normal,
but it counted toward the timeout of 2.8 s. A second pause within 6 s of the first then tore circuits down after as little as 0.8 s. The overloaded host had probably supplied the other pause.

**Fix.** Once a cell has arrived after the notice, such a sender waits 4.65 s from its last input.

| Runs with a false teardown | Before | After |
|---|--:|--:|
| Three variants of `fault-slow-guard` | 9 of 9 | 0 of 12 |
| With the middle paused instead | 2 of 3 | 0 of 4 |
| 20 unused seeds on both kernels | | 0 of 40 |

**Tests.** That scenario, and `pause_between_the_receivers_probes_tears_no_slow_transfer_down`.

**Cost.** If further faults hold up the `Destroy`, such a sender times out 4.65 to 4.8 s after its last input instead of 2.8 to 4.8. That may make [late teardowns](f46-late-teardowns.md#open-short-faults-that-delay-the-last-cell) more frequent:
`fault-random-moves` had one of 5.2 s in six runs afterwards, and at most 4.8 s in ten before, at the same fault. `fault-behind-queue` and both chains passed three runs each.
