# An exit admitted chat until its CPU quota was used up (open)

**Found by** tests of exits that were short of CPU time. `cpu-quota-chat` shows it in real time: 600 sessions open within 25 s at an exit with a tenth of a core.

**Cause.** Admission knew the CPU only by the event loop's lag, which rises once the kernel stops the process. That reason is momentary, so new users also waited for up to 17 s, and each lull admitted more.

**Fix.** The [budget for bulk](../cpu-quota.md) already knows sooner. If it has had a debt without a break for 0.6 s, other work takes about 70% of the quota. The node then refuses new circuits, and finally from 1.2 s on.

| Version, on a busy host | Sessions admitted | Slowest exchange of earlier chat, ms; about 80 before the load | Refusal p99, ms | Longest wait of a new user, s |
|---|--:|--:|--:|--:|
| Before | 300 | 435 | 124 | 18 |
| 0.2 s, and final from 2 s | 116, 100 | 120, 93 | 32, 14 | 5.9, 9.8 |
| **0.6 s and 1.2 s** | 91, 130 | 111, 130 | 11, 24 | 0.7, 1.3 |

With 0.2 s, the debt of an ordinary round of bulk refused users beside ten chats. `cpu-quota` itself had no refusal in one run.

**Tests.** `a_cpu_quota_that_leaves_no_time_for_bulk_refuses_new_users` and `load_shows_for_how_long_bulk_has_been_deferred_without_a_break`. Both need the new field, so only the scenario was seen to fail without it.

Cost: such a node admits about a third as many sessions.

**Open.** Admitted sessions can still become busier. And a host that withholds CPU time without a quota shows that only as lag: a refusal then waits for the same CPU.

**Reverted, so the bug is open.** An independent test showed that one client's plain bulk then made such a relay refuse other users: 39 of 64 opens failed with two workers, and 22 of 60 and 17 of 64 with one, against none before.
The timer measured how long one worker had found a debt, not how long no bulk had been written. Each worker charges the whole process's time to its own bucket, and reading uploads keeps a debt too.
Excluding other users is worse than slow chat under a tiny quota. A next attempt should reset the timer whenever any worker writes bulk beyond the floor, or require a matching low-rate load.
The code is in the commit "Refuse new circuits once a CPU quota leaves no time for bulk". Its two tests went with it, and the scenario stays.
