# A finished stream stayed at its far end

**Found by** an independent model's test of the core. After a 4 s cut of the client's uplink, 20 complete requests left 10 streams at the exit and 10 at the endpoint, and the exit's SIGTERM took 30 s.

**Cause.** The client closed a stream once it had written the acknowledgement of the far end's `End`. If that was lost, the far end waited for `resume_timeout`.
A shorter timeout there is no fix: the far end cannot tell a lost acknowledgement from a lost reply, and an earlier one of 60 s lost data (F4).

**Fix.** A probe follows that acknowledgement, and the client keeps the stream until the receipt. The application has its result and its socket is closed without waiting.
The stream leaves its group, so that circuits are reused as before, and joins one again only if its circuit fails. It then resumes for up to 15 minutes, like a reset.
No receipt is needed if the acknowledgement preceded the client's own `End`. The wire format is unchanged.

**Tests.** `far_end_releases_a_stream_whose_final_acknowledgement_was_lost`, and `finished_stream_frees_its_group_and_resumes_only_if_its_circuit_fails` for the pool.
`finished_stream_whose_last_acknowledgement_is_lost_lasts_for_the_resume_timeout` asserted the bug. Its client now stays offline, with the same assertions.
One run of the script left no stream, and the exit stopped after 1.2 s.

**Cost.** Up to one small cell in each direction per stream whose application closes first. A client that stops before the receipt still leaves the stream at its far end.

**Still open.** With random endings, resets included, and 55 faults, 11 of 6,207 streams remained at far ends 25 s after the load; the tester's two runs had 1 and 13. No byte was lost.
Their cause is not established. Candidates are the 60 s for an unconfirmed open or a lone reset, and a reset after both ends of file, which needs no confirmation.
