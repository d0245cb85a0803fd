# Tests that changed after 0.4.0

An independent model's review of every existing test and checker that changed between 96198ee0 and 07509fea.
It read the diffs and ran none of the Rust tests. No test was deleted or newly ignored.

| Test | Change | Verdict |
|---|---|---|
| `many_joins_stay_within_the_limit_and_disturb_no_stream_or_other_service` | None, but its `circuit_count` now omits joined circuits that are not admitted | **Weaker.** Its bound of 128 no longer covers all circuits at the service's guards. Those are limited in `CircuitGroup::acquire_permit`, to twice as many and the listeners, which this test does not check |
| `streams_that_act_as_links_do_not_block_their_exits_link` | A new link is reset after its ClientHello, where any new stream got `NotPermitted` | As strict for the new rule, with the same 128 links and timeout. A reset is less specific than that reason: the test does not show that the exit sent it |
| `a_refused_link_resets_no_streams_of_a_service_that_shares_its_port` | 100 streams with a ClientHello instead of 10 plain ones, and both refusal reasons | Stricter: 10 were below the threshold of 96 |
| The model of servers' windows | Helpers were extracted; `peek` reports errors as `read` does | As strict. No existing limit, rate or duration changed. Those of J56 were not restored |
| `finchway run` | The unassigned address is 198.18.0.0, since placeholders are random; a lookup may give 198.19.x.x; SIGKILL must appear as a signal, not as status 137 | As strict |
| `failure_during_or_after_an_upgrade_resets_both_ends` | Damages the key at `execve` | As strict: the same assertions |
| `state_of_version_1_has_the_present_fields` | Compares with the oldest readable version | As strict: that is 1 |
| `service_commands::Session` | `serve` is killed after 15 min instead of 90 s | Neutral, except that a hang before its first line fails later |
| `tcp_parity`, `tor_control_stem.py`, `library`, and tables of inputs | More rows and assertions | Stricter |
| Flow table, datagram codec, line file, descriptor store, capacity test, monitor connection, pool simulation | Moves and new signatures | As strict: the same values |
| The check "no open stream is reset" | New, and excused by no known bug | Stricter; "no stream fails" is unchanged. It matches the texts "Connection reset" and "Broken pipe", so a stream that hangs or gets a failure reply still shows only in "no stream fails" |
| The busy relays in `.ci/run` | A failed stream, a daemon's exit and a missing report now fail | Stricter. It runs in real time, so it depends on the host (J13) |

After this review, `many_joins_stay_within_the_limit_and_disturb_no_stream_or_other_service` gained a check that the host's circuits beyond the admitted ones close again. It still does not reach their peak of twice the limit, and that addition had no independent review.

## From 5387ec11 to fc03dbeb

Another independent model read every changed test, checker and table. All are as strict, or went with their mechanism, except for these:

| Test | Verdict |
|---|---|
| P4 of `used-wake`, and its twin in the window model | **Weaker**, and accepted as [a trade for data](../surges-without-withdrawal.md). The replacement `request-surge` at first let a stream wait for its first byte without a bound; it has one now |
| `stream_progresses_within_a_second_when_its_last_guard_is_paused` | Deleted while its bug was open. `fault-last-guard:one-second` now shows that |
| `next_request_does_not_pass_as_the_rest_of_a_body` | **Weaker.** The start of a request line that spans two reads may reach the previous server |
| `backlog_for_a_server_is_bulk_although_its_cells_declare_a_low_rate` | Not comparable: its limit rose from 8,000 to 12,000 with another workload, since its predecessor had passed without the fix |
| `teardown.max_ms` of `fault-random-moves` | No longer an expected failure, and not required either, so it is only printed |
| `longer-client-route:single` | Lost its own goodput target. CI does not run it |
| The check of a drain's recovery | [Incomplete](n-drain-stall-unchecked.md), and repaired by this model, so that repair has had no review |
