# An overloaded path reset requests that their servers had answered

**Found by** an independent model's test, as a suspicion. We repeated it.

**How it showed.** Two clients open 3,000 streams with early data in 70 s through two guards of 4 Mbit/s, while guards and middles are killed, paused and cut 79 times.
118 streams were reset. Most of those that we read were reset 30 s after their request, although their servers had it, and often had answered.

**Cause.** A request that had sent data got the resume timeouts only once it had lost a circuit. On a circuit that survived, it had the 30 s of an open.
The same mistake was in the 55 s of a resume or move, which also ran while the stream was on a working circuit to its exit.

**Fix.** The data path reports a stream's first early byte, and the pool treats the request as an open stream from then on. A stream on a circuit waits 15 minutes for its confirmation, since a failed exit loses its circuits.
The 55 s count from 5 s before it last lost one. The timeouts of exits, endpoints and the proxy do not run during this wait.

**Tests.** `request_with_data_outlasts_a_late_confirmation_on_a_working_circuit` was the expected failure. `wait_for_a_late_confirmation_does_not_count_against_a_later_resume`,
`wait_for_a_confirmation_on_a_working_circuit_ends_after_15_minutes` and `data_before_the_confirmation_is_reported_at_once` are new.

**Cost.** An exit that answers probes but never an open holds a request with data for 15 minutes, not 30 s.

## Requests that arrived after 100 s

With that fix, 3 streams were still reset, none of which had reached its server. A far end remembered tokens for 120 s, so it rejected any open older than 100 s as a possible duplicate. An outage of that length had the same effect.

**Fix.** The tokens that matter move to a table of 50,000, which knows how far back it is complete. An open of up to 15 minutes connects if it was first sent within that time, by a margin of 1% of its age for clock drift.
We rejected a longer lifetime in the existing tables: a busy exit would fill them eight times sooner, and then reset opens that are only seconds old.

**Tests.** `request_that_an_outage_has_kept_from_its_far_end_for_minutes_runs_once` and `old_open_connects_only_if_no_stream_can_have_had_its_token` fail without it.
On real processes, ten requests went into a cut of 130 s: none was answered before, and each ran once after (one run each).

**Cost.** By calculation, up to 5 MB at a far end. A relay that withholds a request can deliver it, once, up to 15 minutes later. A far end that closes over 50,000 such streams during the delay still resets the request.

## The other streams were slow, not stuck

| One run each | Before | First fix | Both |
|---|--:|--:|--:|
| Refused, because the guards were full | 247 | 526 | 270 |
| Reset | 118 | 3 | 2 |
| All others complete after | Stopped at 370 s, with 426 still running | 415 s | 460 s |

The streams carry 130 to 145 MB, and shared 2.2 to 4 Mbit/s. Some success replies took almost five minutes. Thirty seconds after the last request, 893 of the 902 that waited had reached their server, so the confirmation waits on its way back.
By reading, it waits at the far end for its stream's first turn, behind those of up to 127 others on a circuit that gets about 20 kbit/s.

The last two resets ended uploads after exactly 130 KiB and over six minutes, and no node logged a failure for them. Their applications had closed their sockets by then.
Linux gives up such a socket's unsent data after minutes behind a closed window: over plain TCP, a reader of 100 bytes a second got a reset after 125 KiB too. We infer that cause, and did not trace it in those two streams.
