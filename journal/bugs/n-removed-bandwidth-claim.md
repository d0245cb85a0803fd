# A removed `advertised_bandwidth` survived a restart

**Found by** an independent model's test of the operator's tools. An idle relay kept claiming 1 Gbit/s instead of 5 Mbit/s, with a half-life of five days.

**Cause.** A restarted relay took its listed weight for its own earlier observation.

**Fix.** It saves the observation in `observed-bandwidth.json`. The listed weight stands in only while that file is missing, as after an upgrade, and the key is not set.

**Test.** `restart_without_advertised_bandwidth_ends_that_claim` fails without the fix. The script now sees 5 Mbit/s.

**Cost.** One small file, written when the value changes by a tenth.
