# Refusals waited for the pacer, or were false

**Found by** the sweeps of `former-primaries` and `many-links`. We split each late refusal into its way to the relay and its way back. The relay decided at once in all of them.

| Scenario | Where the time went | Fix |
|---|---|---|
| `former-primaries` | The refusal ranked first, but the pacer was in debt for the previous low-rate cell, which takes up to 10 ms at 2 Mbit/s | A refusal within the answers' quarter of the uplink overdraws the pacer. That alone took the p99 from 10.0 to 3.1 ms |
| A unit test of that fix | An escalated flow ranked ahead of the refusal, and waited for the pacer | Refusals rank ahead of those too |
| `many-links` | One refusal of 186 ms, in the FIFO of the *requester's* downlink as 72 transfers started | It was false. That queue had lowered the pacing rate of an exit with 800 Mbit/s to 2, and admission took it for the line's lower bound. A tested bound now falls only for a queue of several links |
| `slowed-guard`, `gradual-chat:large-replies` | The uplink's FIFO, which held the pacer's overdraft of up to 66 ms | The overdraft is now 13 ms of the line. The p99 fell from 63 to 80 ms to 5 to 47, and stays at 14 to 32 ms with replies that take 10 ms each |

**Result.** The p99 of `former-primaries` is under 0.01 ms in nine runs on three kernels, none of which had a false teardown or a long write wait (J26). Five runs of a shortened `many-links` had one refusal, of 1.8 ms.

**Test.** In `refusal_does_not_wait_for_the_pacer`, refusals took 15 to 247 ms without the first fix, one took 244 without the second, and they take 2 with both.

**Cost.** The pacer's debt grows by the refusals' bytes, which later writes repay.

**Open.** No packet passes a FIFO. On a line of 2 Mbit/s, one large cell ahead of a refusal takes 9 ms, and two break the limit of 10.
Behind fq_codel, a refusal shares its link's queue with that client's downloads; `slowed-guard:fq_codel` has 29 to 234 ms.
In `greedy-low-rate:short:fast-guard`, a dozen refusals in the first seconds of the overload take up to 21 ms, which we did not trace.
