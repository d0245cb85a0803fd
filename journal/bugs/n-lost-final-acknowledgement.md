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

## Streams that end in a reset

With random endings and about 60 faults, 11 of 6,207, 5 of 5,391 and 7 of 6,292 streams still remained at far ends. No byte was lost.

| Cause | Fix | Test, which failed before |
|---|---|---|
| The client had the server's reset, and a fault lost its echo. The far end still had unacknowledged data, and waited for a resume. The history showed this for all 7 | A far end sends its reset only once its data is acknowledged, and `StopSending` makes the client acknowledge promptly. A lone reset expires after 60 s | `far_end_releases_a_reset_stream_wherever_a_fault_interrupts_its_end` |
| The application left after both ends of file, and the client did not confirm that reset, since the far end might have finished. This was our first guess, and only the simulation showed it | The far end cannot have finished before the client has written its final acknowledgement | `far_end_releases_a_stream_whose_reply_and_end_find_no_application` |

One run then left 0 of 6,746 streams. **Cost.** A server's reset behind recent data arrives a round trip later, plus up to 0.2 s after a transfer.

Two runs also had 7 and 3 server connections that were reset before any data. The history of the 3 shows opens whose circuit failed before they had sent data, and which then succeeded at another exit.
The first exit reset its connection after 60 s. That is the documented extra connection, and no request ran twice.
