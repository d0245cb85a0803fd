# Two clock errors charged a month's traffic to the next month too

**Found by** an independent model's test of the operator's tools. After the clock had twice been in February for 3 s, January ended with 156 MB of 200, and February began with the same.

**Cause.** The second jump ahead looks like the correction of [a clock in the past](n-quota-under-wrong-clock.md), so the ledger moved the traffic to February. The return counted it in January, and left it in February too.

**Fix.** The ledger remembers what a jump has moved, and moves it back if the jump is undone. We first meant to drop a visited month's count at an ordinary midnight, but a clock that is a few days behind passes that midnight too.

**Test.** `traffic_between_clock_errors_is_not_charged_to_the_next_month` fails without the fix. February now begins with 156 kB.

**Limit.** Traffic *during* an error counts in both months, since either date may have been right. `quota.json` has one more optional field.
