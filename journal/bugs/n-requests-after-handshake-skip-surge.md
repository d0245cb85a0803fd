# Requests that followed a handshake were never held

**Found by** an independent model's test of [surges without withdrawals](../surges-without-withdrawal.md). 160 streams opened together at an exit of 10 Mbit/s, and each exchanged a handshake or got a greeting before its request.
The FIFO overflowed, and 4 to 29 of 40 replies from servers that closed with unread input were cut. Version 0.4.0 had it too.

**Cause.** Only a request after a pause or a large answer was held. The handshakes' small answers let them leave together, and the real requests then counted as a conversation.

**Fix.** A connection's first three requests are held. Each position has its own history of answers, because a shared one would predict the request's answer from the handshakes' (on paper).
The same script then cut none in five rounds, two of them without the privilege.

**Test.** `requests_that_follow_a_greeting_or_a_handshake_build_no_queue`, which we did not run without the fix.

**What remains.** Hundreds of conversations that all ask for a large answer at once, after three exchanges and within 2 s of the last, still overflow the line as plain TCP does.

Cost: a session's second and third requests can wait for the budget, as its first does. In `exit-pages`, the near page took 748 and 831 ms instead of 725 and 774 (two seeds); `short-fetches` is unchanged.
