# An overloaded path resets a request that its server has answered (open)

**Found by** an independent model's test, as a lead. We repeated it in one run.

**How it shows.** Two clients open 3,153 streams in 70 s through guards of 4 Mbit/s, with 68 faults. The checker flagged 63 streams that lost bytes which a TCP peer had acknowledged.
The six that we read were reset 30 s after their request, although their servers had accepted the connection. In three, the server's answer was lost. Both applications got a reset.
Hundreds of other streams had not finished at the checker's deadline; we did not examine them. An earlier build (08a958d) had 398 such flags.

**Cause**, by reading. A request that has sent data gets the resume timeouts only once it has lost its circuit. If the circuit survives but the confirmation takes over 30 s, the timeout of an open applies.
We did not trace where the confirmation waits.

**No fix has been tried.** The data path could report the first early byte, and the pool could then apply the resume timeouts.

**Test.** `request_with_data_outlasts_a_late_confirmation_on_a_working_circuit` is expected to fail. It models that cause, not the overload.
