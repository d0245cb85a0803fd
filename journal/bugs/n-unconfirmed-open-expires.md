# A stream that opened just before an outage was reset after 60 s

**Found by** tracing [F43's streams that never resumed](f43-large-network.md#the-trace).

**How it showed.** The application had got success and written its request. Then the client lost its network, before its receipt for the far end's confirmation had arrived there.
The far end released the stream after 60 s instead of 15 minutes, so the request was lost, and the application got a reset. The window is half a round trip and 25 ms, or a whole round trip in a one-way cut.

**Cause.** A client may leave an unanswered open for another exit, and then tells nobody. So that such an open holds no server connection for 15 minutes, a far end released any stream without a receipt or data. It cannot tell the two cases apart.

**Fix.** If no byte has crossed the connection in either direction, the far end still closes it after 60 s, but remembers the token and target for the rest of its `resume_timeout`. A resume connects again.
Nothing was delivered before, and the entry serves once, so no request runs twice. If the server has sent data or its FIN, the client may have that, and the stream is kept like any other.

| Rejected option | Why |
|---|---|
| Keep every such stream | Abandoned opens would hold their empty connections for 15 minutes again (F42) |
| The client repeats the open | After 120 s the far end has forgotten the token, so the client cannot know that its data never arrived |

**Tests.** `request_after_an_unconfirmed_open_arrives_once_on_a_new_connection` and `unconfirmed_open_keeps_a_connection_whose_server_has_sent_data` fail without the fix.

We also ran `absent-client` with eight fetch flows, clients 50 ms away, and a `cut-outbound` of 90 s, in virtual time.

| Streams reset, two seeds | To a server | To an endpoint |
|---|--:|--:|
| Before | 11, 10 | 11, 9 |
| After | 0, 0 | 0, 0 |

A two-way cut at 10 ms hit the window in neither of two runs.

**Cost.** The server sees an extra connection without data. An abandoned open whose server has sent a banner or closed stays for `resume_timeout`, or for 60 s at a full far end.
A far end remembers 10,000 targets, in about 4 MB, and then forgets the oldest.

## Two gaps

An independent model's test found both, with outages of 70 s.

| Gap | Fix | Streams reset before | After, one run |
|---|---|--:|--:|
| A draining exit rejected the new connection like any other | It accepts one that replaces its own, unless its quota is used up. Its drain waits for remembered opens too | 35 in three runs | 0 of 19 |
| The server ignored SYNs for 6 s, and the exit left the retry to a client that cannot make it | The exit asks again itself, with its longer timeout | 31 in two runs | 0 of 14 |

Only the independent script covers the relay's part, since each case takes over a minute. The engine's tests check that the drain learns of such opens.

**Cost.** An abandoned open holds a drain until `shutdown_timeout`, as an absent client's stream does. If the second connection fails, for example because the server accepts only one, the stream is still reset.
The drain's warning said "0 circuits and 0 streams" then, as another test found, and now names those opens.

## The second connection can fail, so the first now stays

That test also removed the exit role during the outage: 11 and 17 of 24 streams were reset, and 10 before all these changes. A former exit must make no connection, and cannot know at 60 s that it will lose its role.

**Fix.** Lost data is worse than an idle connection, so we took the option that we had rejected. A far end keeps such a stream like any other, and the remembered targets and second connections are gone.

**Tests.** `unconfirmed_open_resumes_although_a_new_connection_would_fail` was the expected failure. `request_after_an_unconfirmed_open_arrives_once_on_the_first_connection` replaces the test of the second connection.
On real processes, with a one-way cut of 70 s and the role removed, 0 of 8 requests were answered before, and 8 of 8 after (one run each).

**Cost, which is open.** F42's abandoned open again holds an empty connection for `resume_timeout`, or for 60 s at a full far end. A server that closes idle connections during the outage now ends this stream like any other.
`far_end_keeps_a_silent_stream_for_long_only_if_the_client_saw_it_open` asserted the release for a paused client, which is the loss itself. Its confirmed case is now `far_end_keeps_a_confirmed_silent_stream_for_an_absent_client`.
`open_that_its_client_has_repeated_at_another_far_end_is_released` replaces it, and is expected to fail.

| Rejected on paper | Why |
|---|---|
| The client sends the first exit a reset | It leaves only an exit that is failing. It would have to probe that for 15 minutes, and delay its own shutdown by 30 s, after most crashes of an exit |
| Release the stream only if the far end's own link failed | The client may have had the confirmation then too |
