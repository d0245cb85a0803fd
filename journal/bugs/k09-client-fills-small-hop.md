# One client filled a middle or exit that was smaller than its guard

**Found by** an independent model's test of the recorded bugs (J35). One client's 40 sessions of 256 kbit/s passed a guard of 100 Mbit/s and filled an exit of 10. All 20 requests of another client failed with `interactive_load`, and the same at a small middle.

**Cause.** Only a guard [demotes](../client-shares.md#the-low-rate-class) a client's circuits, and only by its own uplink. To a later hop, that client looks like 40, whom it must refuse.

| Option | Verdict |
|---|---|
| The guard applies the share to each next link, by the middle's listed capacity | The design of [crowds.md](../crowds.md#not-built-a-client-that-fills-a-smaller-middle). It protects no exit, since the guard must not know that |
| A full hop demotes its busiest circuits before it refuses | Rejected on paper. Forty users of 256 kbit/s would lose P3, and the hop would admit more without end, against P5 |
| The hop tells the client its rate or its load | Rejected on paper. An exit could name any rate at no cost, and see which circuits are then demoted together |
| **That design, at the client, for every later hop** | Chosen. The client knows the whole path, and a guard already accepts `Demote` from it, so the protocol is unchanged and relays of 0.4.0 are protected too |

A modified client can skip this, but it could also evade a guard's rule with several links.

**Fix.** For each hop with under three quarters of the guard's weight, a client's circuits share a meter (`HopShare`). Beyond 52% of that weight, which is what a lone client gets at a guard, it demotes the busiest by the guard's own rule.
Above three quarters, the guard's share is already below the hop's limit of 70%. Two rules differ from the guard's:

- A circuit's first 48 KiB do not count, and that allowance returns at 500 bytes a second. Every download starts as low-rate, and a surge of those [has demoted typing sessions](../crowds.md#what-it-costs) at a guard.
- A circuit counts with at most 80 kB/s. Our first version lacked that. An exit declares the class of its cells, so it could have pushed any two circuits over the share, and learned whether they have one client.

**The first run still failed** the original script, 20 of 20, although `greedy-low-rate:short:fast-guard` passed. The script's exit advertises 100 Mbit/s with a `bandwidth_rate` of 10, and its authority had not tested that.
Such a claim is certain to be false, so a relay now claims at most its `bandwidth_rate`.

**Result.** 0 of 20 requests fail, at the exit and at the middle, in one run each.

In virtual time, `greedy-low-rate:short:fast-guard` has no failed stream in three seeds on each of three kernels, where every run had before.
With the first version and one seed each on Linux 6.12, 14 other scenarios of admission and of waking load passed every check that CI requires, among them the two that [earlier rules](../crowds.md#two-rules-taken-back) had broken.

**A gap in the first version**, which an independent model's test of it found. The 48 KiB returned after any pause of 2 s, so 150 sessions that fetched 15 kB every 2.1 s never counted, and 18 of another client's 20 requests failed.
With the slow return they count (`sessions_that_poll_stay_below_the_limit_of_a_hop`), but **that case is still open**: 8, 11 and 12 of 20 requests fail, now for lack of room for a stream.
Not traced. One guess is that a demotion ends after 4 s, so that every second or third poll of a demoted session is low-rate again.

**Test.** `one_client_does_not_fill_an_exit_that_is_smaller_than_its_guard` fails without the demotion.

**Costs and limits.**

- A client's busiest sessions beyond that share compete with bulk. A new relay's weight is below its capacity, so that starts early there, but never below 240 kB/s.
- Those demotions tell an exit the same as a guard's; see the threat model.
- The client cannot see other users' load, so two such clients together still fill the hop. So does one if the hop's line has fallen far below its weight.

**The scenario is not reliable yet.** `greedy-low-rate:short:fast-guard` entered `must_pass` after eleven passes, and then failed CI on the newest kernel: 24 opens of the other client were refused.
The slower return of the allowance is not the cause: with seven seeds on two kernels, 2 of 14 runs failed before that change and none after it. All three failures were on the newest kernel, and none was traced.
So the bug is open in some runs, and the scenario is an expected failure with the same checks.

## The remaining causes

**Sessions that poll.** The guess was right. A demotion expired after 4 s, and the exit sent the whole next reply before a new one could reach it. The client then subtracted those bytes from its share, although the exit had counted them.
Its unit test shared that mistake, and now counts each reply as the exit does.

The client now renews a demotion by a timer, until the circuit's next cells find room or it has been idle for 8 s. Longer intervals need nothing: bursts of 20 kB on every circuit that a relay admits then stay within its limit.
A circuit counts from 1 s after it has exceeded 4 kB, instead of after 48 KiB, which sessions of 3 kB/s took 19 s to reach.

**The scenario's rare failures.** Two limits lay below the greedy client's 52%. Our first guess was the 50% of a [lasting burst](../bursts-that-fit.md). We replaced that, and confined the halved limit after an excess to [lines that have slowed](../slowed-lines.md#related-rules).
One of nine runs still failed, and a trace showed why. The greedy client's start caused drains, so the middle's throughput was 69.6% of its capacity for a second. It took that for a slowed line, and halved its limit for 20 s.
The saturated rate is now at least the queue's, and the halving ends when the line carries its capacity again. Twelve runs on the newest kernel then had no failed stream, among them that seed.

**Result.** The independent script with 150 polling sessions has 0 of 20 failed requests instead of 8 to 12, and the one with 200 overloaded UDP flows 0 of 140 instead of up to 11 (one run each).

**Tests.** `sessions_that_poll_stay_below_the_limit_of_a_hop`, `a_burst_is_served_beside_the_low_rate_share_of_one_client`, `uplink_of_a_known_capacity_admits_new_users_as_soon_as_an_excess_has_ended`, `halved_limit_ends_when_the_uplink_carries_its_capacity_again`, `drains_do_not_lower_the_saturated_rate`, and the scenario `polling-sessions`.

**Cost.** One frame every 2 to 3 s for each demoted circuit.

**What remains.** Until each session has polled twice, the hop sees the whole load, and refuses others. Two busy clients, or a modified one, look to a later hop exactly like many users, whom P5 requires it to refuse.

## Two clients

Each of two clients kept its 52%, so together they still locked all others out: in `greedy-low-rate:short:fast-guard:two-clients`, every download and fetch failed in two of two runs.
[Excess marks](../excess-marks.md) have replaced the client's own demotion at a middle. At an exit they would let it link sessions, so two clients still fill that.

**Tests.** That scenario with `fast-exit`, `hop_without_clients_demotes_excess_flows_only_to_keep_the_low_rate_class_open` and `a_client_beyond_its_share_of_a_later_hop_is_refused_before_other_users`.

Cost: an extension, a purpose and a capability. A middle can link a busy client's circuits from less traffic.
