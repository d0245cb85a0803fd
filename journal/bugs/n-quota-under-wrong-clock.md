# A wrong clock could lose or multiply the quota's count

Both were leads from independent models' reading, confirmed by the tests below and not run on real processes.

**A new `quota_start_day`** while the clock was in 1970 restarted the count once the clock was right. The ledger found the period that the clock had left by its first day, which had changed.
It now takes any period that contains today. Test: `a_new_start_day_under_a_wrong_clock_keeps_the_count`, with a past and a future clock, and the change before, during and at the end of the error.

**Each boot in 1970** added the count that the previous such boot had carried there, so a host without a hardware clock could look exhausted until its clock was set. The wrong period now gives that count up when the clock returns.
Test: `repeated_boots_with_a_clock_in_the_past_count_each_byte_once`.

Both tests fail without the fixes. `quota.json` is unchanged, and there is no cost.
