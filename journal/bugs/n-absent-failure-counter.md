# An exit's failure counter appeared only with its first failure

**Found by** an independent model's test of the operator's tools.

**Symptom.** `increase(finchway_exit_stream_failures_total[...])` missed the first failure of each reason, since the series began at 1.

**Cause.** Its series were created on demand. The other labelled counters come from fixed arrays.

**Fix.** An exit creates the series of every reason for a failed open at its start.

**Test.** `failure_counters_exist_before_the_first_failure`.

Cost: 13 more series for each relay.
