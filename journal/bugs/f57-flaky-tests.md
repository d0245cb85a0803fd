# F57: flaky tests

**Found by** a model that looped the tests on two cores, which also ran sweeps.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| `stopped_reader_does_not_block_its_circuit` | A timeout in 5 of 197 runs | The test was wrong. It waited for 256 KiB in the client's buffer, but the window shrinks below that as memory fills: it stopped at 221,550 and 261,425 bytes | It waits until the buffer holds 128 KiB and has stopped growing, which shows a full window. 120 of 120 runs pass |
| `random_events_leave_no_stream_waiting_and_no_circuit_behind` | A stream was not open, in 2 of about 1,200 runs | The test was wrong. It sampled at exactly 5 s, when an open stream had just begun a voluntary move | A stream also passes if it was open one step earlier and has a circuit |
| `status_and_reload_work_at_the_descriptor_limit` | `Broken pipe`, once | [A bug](n-status-at-descriptor-limit.md) | Fixed |
| `successor_that_follows_a_download_ends_an_edit` | The edit stayed, in 1 of 60 runs on overloaded cores | The test was wrong. It waited for fresh lists, which another thread stores just before the download is recorded as complete | It waits for that record. The assertion is the same |
| `a_malformed_frame_closes_only_its_link` | Once, on overloaded cores | By reading, a heartbeat left the relay before it had read the frame | Up to three heartbeats and no other frame may precede the close, which must come within 30 s; an idle link closes after 3 minutes. A reviewing model rejected two earlier changes as less strict: five attempts, and any three frames without a timeout |
| `client_that_shuts_down_rejects_the_request_of_an_earlier_connection` | `Broken pipe`, once on a busy host | By reading, the exit confirmed the reset before SIGSTOP took effect, so the client had exited | `pause_node` waits until every thread has stopped |
| `seeded_random_faults_lose_and_repeat_nothing` | Failure replies in 3 of 5 runs on overloaded cores, and in none of 18 on busy ones | See below | See below |
| `fault-small` in `scripts/check-promises` | No failure yet | Three to five seconds after its kill, up to four exchanges take 55 ms longer, and a fifth would fail P3. The release shows the same p99. Not traced | P3 is printed there, and required in `fault-small-cuts` and `-kills`, whose slowest exchange in eight runs added 34 ms |
| `shares_of_a_generated_network_merge_into_one_checked_report` | Killed after 90 s, once | Starting 34 relays took 60 s on overloaded cores | The timeout, which only bounds a failing test, is 6 minutes |
| The same test | Its p90 was not above 80 ms, once | Inferred, since the value was not printed: a tenth of the exchanges outlasted the drain of 10 s, which gives no percentile | The drain may last 120 s, and the value is printed |

**The random faults.** In the two failed runs that we kept, the emulated network released packets 0.95 s late at p99. Relays measured that as a queue, lowered their estimates from 4 to under 1 Mbit/s,
and refused circuits, as P5 requires. No byte was lost. By the testnet's own rule such a run is no result. We found no change to the daemon that would be right, since it cannot tell this delay from a real one.
The test now accepts failure replies, which precede a stream's first byte, if packets were over 25 ms late at p99. That is the lag at which a relay must refuse. Resets, wrong bytes and streams that do not resume fail it on any host.
On a starved host this is less strict than before; elsewhere it is the same.

A second model checked these five changes. It accepts the weaker case of the random faults: a refusal is the promised answer of a starved relay, and every check of data stays.

The unit tests of `e5b6962` passed 200 of 200 runs on an overloaded host. `reader_that_slows_down_blocks_its_server_for_less_than_a_minute` failed once while it asserted its bound,
because [its bug](n-slow-reader-blocks-server.md) is not gone. The random faults still fail if several networks share two cores, with timeouts of opens.

**A pipe that was not closed yet.** `upload_of_a_program_that_has_left_arrives_although_the_destination_replies` once delivered every byte, and then timed out waiting for `connect`. By the code, that needs
the reply's write to standard output to succeed, after which `connect` rightly waits for the server's end. A child that another test is spawning holds the pipe open until its `exec`. The test now waits until both pipes report their close.
This cause is inferred; the failure did not repeat.

**Seeds.** The client's pool prints its seed, and so do the engine's cases. Property tests have a fixed seed; those of the directory's diffs got one after 30,000 random cases each had passed. Other tests draw only
payloads and tokens, whose values decide nothing. Daemons in end-to-end tests draw their own paths, which no seed replays.

**The random faults on starved cores, traced.** We ran the test's scenario with 2, 4 and 7 copies on one core each. No run had a wrong, lost or repeated byte, a reset or an unresumed stream.

| Copies per core | Packets' lateness p99, s | Runs that fail the test | Cause |
|--:|--:|--:|---|
| 2 | 0.6 | 1 of 2 | A failure reply to a request for the endpoint, which is "host unreachable". The test excused only "general failure". It now excuses the three replies that an overload causes. A second model rejected our first version, which excused "not allowed" and "refused" too |
| 4 | 1.1 to 1.7 | 2 of 4 | Hardly a stream opened, so fewer than the required eight resumed |
| 7 | 2.6 to 4.3 | 7 of 7 | The same |

The last two rows still fail, and should: such a run has checked nothing.
