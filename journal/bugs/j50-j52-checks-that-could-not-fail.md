# CI passed crashes of the busy relays, and resets of open streams

**Found by** a model's reading of `.ci/run` and the expectation files.

**Cause.** The busy relays' run failed only if its log had a wrong byte. And "no stream fails" counted refused opens together with resets, so every scenario that expects refusals excused both.

**Fix.** `scripts/busy.toml` puts that run under the rules of the other sweeps. The new check "no open stream is reset" cannot be excused in any scenario. It counts the resets that follow no fatal fault of the stream's own ends.

**Test.** `reset_is_a_failure_unless_the_far_end_was_lost` and `wrong_bytes_crashes_and_missing_reports_fail_every_scenario`.

**Cost.** CI needs a host on which the busy relays fail no stream.
