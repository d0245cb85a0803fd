# A run with a slow clock made every relay older

Found by an independent model's test of the operator's tools.

**How it showed.** After 20 s with a clock 30 days behind and a restart, a sole authority listed new relays as 720 h old (5 of 5 runs).

**Cause.** A list dates no relay after its own time, and the next run adopted the earliest date.

**Rejected.** Ignoring the dates of an expired list: ages must outlast a long stop. Signing the unclamped dates: that misses relays that arrive during the wrong run.

**Fix.** An authority that signs over an hour before its last list saves the earlier dates in `clock-steps.json`. When its clock returns, they are the lower bound of adopted dates.
A step that lasts 3 days counts as the correction of a fast clock.

**Test.** `clocks::restart_after_a_clock_that_was_behind_inflates_no_age`. The script gives 0 h.

The fix caused [a regression](n-fast-clock-resets-ages.md).

## A slow first run, and a correction in stages

After a slow first run the authority's disk looks as it does after a long stop, and each stage of a correction looks like a stop too. We had dismissed the relays' clocks, because relays gain from a false age.
But evidence that can only make relays *younger* gives a liar nothing that silence would not.

**Fix.** During its start a sole authority already asks relays for their lists, and `Starting` now carries the server's time as `Lists` does. If the median is over an hour ahead, a first run records a step, and any
step counts as confirmed. A confirmed step adds up the forward jumps, and ends when they reverse it and the relays are no longer ahead. The dates from its period then move by its length.

**Rejected on paper.** Not counting a stop as age changes a correct answer. The kernel's boot clock tells a jump from a stop only until the next boot.
Trusting the relays without the jumps would let the first relays of a network reset every age later.

**Tests.** `first_run_with_a_clock_that_is_behind_inflates_no_age` and `clock_that_is_corrected_in_stages_or_late_inflates_no_age` fail without the relays' time. The first used to imitate a first run by deleting
`clock-steps.json`, and asserted nothing; it now signs with a slow clock from the start. `long_stop_or_wrong_clocks_of_relays_change_no_date` is the control.

**After.** On real processes, both cases went from 720 h to 0 h, and the two earlier scripts still give 0 h and 50 h (one run each).

**Cost.** A relay that joins between two stages is too young by up to the earlier stages. If most relays share the wrong clock, no node has any evidence, and the jump counts as a stop.
