# F32: a closed port was reported as a failed name resolution

**Found by** an independent model's test of the proxy: with one of three exits without a resolver, 11 of 30 requests to a closed port got the wrong reply. After: 0 of 30.

**Cause.** An exit cannot tell a closed port from its own firewall, so the client tries others, and it reported only the last one's reason.

**Fix.** The reasons are ranked by what they say about the destination: a refusal, a missing name, silence, a full exit, no route, the exit policy, a broken resolver. The destination's answer also stands
if the next exit is full or unreachable until the request's timeout, which had hidden it in the same way.

**Tests**, which failed with 30 of 30 seeds before: `error_names_the_most_specific_answer_of_all_exits`, `refusal_by_the_destination_is_reported_when_the_other_exit_is_full`.

A destination that is silent for all three exits is now tried once more on the last circuit, where the exit waits longer
(`destination_that_is_silent_for_three_exits_is_tried_again_on_the_last_circuit`). **Cost:** a dead destination's timeout is reported that much later, within the 30 s of a request.
