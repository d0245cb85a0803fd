# F39: after SIGINT or a crash, a lowered quota was used up without traffic

Found by an independent model's test of the operator's tools.

**How it showed.** A quota of 20 TB, SIGINT, a start and a reload to 20 GB gave 20,000,015,510 used bytes.

**Cause.** The saved count runs 0.1% of the quota ahead. A start turned that reservation into use, and only a complete shutdown saved the exact count.

**Fix.** Every exit but a crash saves the exact count. The ledger keeps the sum and the number of the reservations that crashes left, and a new limit caps each at 0.1% of
itself. Capping the sum at one reservation would let a crash loop forget traffic. The new fields have defaults, so `quota.json` stays at version 1.

**Tests.** `a_limit_that_is_lowered_after_crashes_charges_a_thousandth_of_that_limit_for_each` and `quota_that_is_lowered_after_a_crash_is_not_used_up` fail without the fix.

**After.** 18,729 used bytes; 25,878 in the control.

## Traffic under a clock in the past

Recorded in `journal/quota.md`: it was never charged. It is now added to the period that the clock left, if the clock returns there by a jump. If that period begins in the ordinary way, the
earlier date was the right one, and nothing is carried over. After a restart, adjacent periods count as that case.
`traffic_under_a_clock_in_the_past_is_charged_when_the_clock_returns` fails without the fix.
