# `metrics_listen` accepted port 0, and "1.5 d" had "an unknown unit"

**Found by** an independent model's test of the operator's tools.

**Causes.** [The check of ports](n-unreachable-addresses-accepted.md) had missed that key. The duration parser accepts no fraction of a day or week, and all its errors had one text.

**Fix.** Port 0 is an error there too, and a single number may have a fraction with any unit.

**Tests.** `errors_name_file_line_key_and_cause` and `sizes_and_durations_parse` each have a new row that fails without the fix. There is no cost.
