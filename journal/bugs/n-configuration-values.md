# `metrics_listen` accepted port 0, and "1.5 d" had "an unknown unit"

**Found by** an independent model's test of the operator's tools.

**Causes.** [The check of ports](n-unreachable-addresses-accepted.md) had missed that key. The duration parser accepts no fraction of a day or week, and all its errors had one text.

**Fix.** Port 0 is an error there too, and a single number may have a fraction with any unit.

**Tests.** `errors_name_file_line_key_and_cause` and `sizes_and_durations_parse` each have a new row that fails without the fix. There is no cost.

## "1.000 GB" was 1 GB

The same test noted that some locales write 1,000 that way, so a quota could be a thousandth of what its operator meant.

**First decision: no change.** A point is a decimal mark in every number of a TOML file, 0.2.0 accepts "1.500 TB" as 1.5 TB, and the misreading can only lower a limit.
But a relay that stops after 1 GB gives no hint of the cause, and "1,000 GB" was already an error for the same ambiguity.

**Fix.** A number that is also a valid integer with points as thousands separators is an error: one to three digits without a leading zero, then groups of exactly three.
"0.048 Gbit/s", "1.50 TB" and "1000.125 kB" have only one reading and stay valid. A warning was the alternative; it would have kept the wrong limit in effect.

**Test.** `point_that_can_be_a_thousands_separator_is_rejected`.

**Cost.** A file with such a value must be edited at the upgrade. The changelog has the step.
