# One outdated store made visitors report a running service as stopped

**Found by** an independent model's test of the clients. A host restarted with one of its stores excluded, so that store kept the withdrawal of the previous instance. 12 of 80 requests failed.

**Cause.** A request fails after two futile fetches, and the second was meant to begin at the next store. But each fetch shuffled the stores anew, so one session in nine asked the same store twice.
A test network has several lists of stores only after 20 minutes, which hid that.

**Fix.** A session draws its order once.

**Test.** `second_fetch_of_a_session_starts_at_another_store`, which fails if each call shuffles anew.

Cost: none. Each session's first store is as random as before.
