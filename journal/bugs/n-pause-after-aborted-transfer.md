# A short pause tore down the circuits of aborted transfers

**Found by** an independent model's test. Thirty transfers were aborted, and their 5 Mbit/s guard was paused for 1.8 s soon after. Seven such pauses caused 48 teardowns with `probe_timeout`.

**Cause.** A trace at the exit showed a probe that had waited behind the transfer's queued cells since the abort. That is normal, and has no timeout. But the stall notice applied one of 2.8 s,
counted from the start of that wait, so the teardown came 0.8 s after the notice. A live transfer's acknowledgements keep restarting the wait.

**Fix.** Behind an end's own bulk, the wait counts from the notice, as on an idle circuit.

The tester's script then had no teardown in its seven pauses, in one run. Just before the fix it had 16 in four.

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

That case stays **open**, and the README lists it. Before the fix, streams stalled for up to 7.6 s. The tester's guess is untested: a notice's probe waits behind its own circuit's bulk for longer than the 2.8 s that it is allowed.
CI has no test for it, because it has shown only with several real-time networks on too few cores.
