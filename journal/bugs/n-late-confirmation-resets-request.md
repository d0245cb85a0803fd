# An overloaded path reset requests that their servers had answered

**Found by** an independent model's test, as a lead. We repeated it.

**How it showed.** Two clients open 3,000 streams with early data in 70 s through two guards of 4 Mbit/s, while guards and middles are killed, paused and cut 79 times.
118 streams were reset. Most of those that we read were reset 30 s after their request, although their servers had it, and often had answered.

**Cause.** A request that had sent data got the resume timeouts only once it had lost a circuit. On a circuit that survived, it had the 30 s of an open.
The same mistake was in the 55 s of a resume or move, which also ran while the stream was on a working circuit to its exit.

**Fix.** The data path reports a stream's first early byte, and the pool treats the request as an open stream from then on. A stream on a circuit waits 15 minutes for its confirmation, since a failed exit loses its circuits.
The 55 s count from 5 s before it last lost one. The timeouts of exits, endpoints and the proxy do not run during this wait.

**Tests.** `request_with_data_outlasts_a_late_confirmation_on_a_working_circuit` was the expected failure. `wait_for_a_late_confirmation_does_not_count_against_a_later_resume`,
`wait_for_a_confirmation_on_a_working_circuit_ends_after_15_minutes` and `data_before_the_confirmation_is_reported_at_once` are new.

**Cost.** An exit that answers probes but never an open holds a request with data for 15 minutes, not 30 s.
