# An unlisted relay showed no cause, or reported a weight

**Found by** an independent model's test (3 of 3 runs). The reproduction now passes in 3 of 3. Both tests fail without the fix.

| Fault | Cause and fix | Test |
|---|---|---|
| With one key on two hosts, 40 of 80 samples said only "not listed" | The status had no field for the listed addresses. It now has `conflicting_addresses`: 0 of 80 | `relay_that_is_listed_at_another_address_names_it` |
| A relay that had used its quota still reported its weight | The metric read the last downloaded list. It is now 0 unless the relay is listed | `withdrawn_relay_reports_no_weight` |
