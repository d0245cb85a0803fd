# `metrics_listen` accepted port 0, and "1.5 d" had "an unknown unit"

**Found by** an independent model's test of the operator's tools.

**Causes.** [The check of ports](n-unreachable-addresses-accepted.md) had missed that key. The duration parser accepts no fraction of a day or week, and all its errors had one text.

**Fix.** Port 0 is an error there too, and a single number may have a fraction with any unit.

**Tests.** `errors_name_file_line_key_and_cause` and `sizes_and_durations_parse` each have a new row that fails without the fix. There is no cost.

## Not changed: "1.000 GB" is 1 GB

The same test noted that some locales write 1,000 that way. A point is a decimal mark in every number of a TOML file, and 0.2.0 accepts "1.500 TB" as 1.5 TB, so rejecting three decimals would stop
relays at their upgrade. The misreading can only lower a limit, and `check-config` prints the value in effect. A comma is rejected. The manual now states the rule.
