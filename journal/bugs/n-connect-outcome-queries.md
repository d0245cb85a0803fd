# Three faults of `connect`'s outcome query

**Found by** an independent model's test of [the early query](n-connect-without-input.md).

| Symptom | Cause | Fix | Before, after |
|---|---|---|---|
| Status 1 for a complete exchange, if the client stopped while the reader was paused | The outcome was recorded only when the command's TCP had acknowledged the whole download | It is recorded when the stream finishes, and a shutdown waits for the replies to queries | 6 and 8 of 40, 0 |
| Status 0 although the server was reset, for an empty input that ended after the stop | An empty input needed no confirmation | Every input needs one, and is asked about early | 38 and 40 of 40, 0 |
| With 256 descriptors, half as many commands were served | A waiting query kept its permit | Any other request takes that permit, and the command polls | 80 of 180, 0 |

**Tests.** `client_reports_a_success_while_its_send_buffer_holds_part_of_the_download`, `empty_input_that_ends_after_the_client_has_stopped_is_exit_status_1` and `outcome_queries_of_connect_yield_their_descriptors_to_streams`.

**Cost.** A plain download has a second connection too. At the descriptor limit, each displaced command asks five times a second, and exits with 1 if the client stops before it has an answer.
