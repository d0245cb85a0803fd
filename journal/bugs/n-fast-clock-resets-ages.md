# A corrected fast clock reset a later relay's age

Found by an independent model's test of the fix for [slow clocks](n-authority-clock-inflates-ages.md), which caused it.

**How it showed.** A sole authority's clock was 2 days ahead for 6 s. Two days and a restart later, a relay that had joined since was 2 h old instead of 50 (2 of 2 runs).

**Cause.** The correction was saved as a backward step, and reaching the step's old time counted as the return of a slow clock.

**Fix.** The saved dates apply only if the clock gets there in one jump that is as long as the step, less an hour.

**Failed attempt.** We first measured the jump from the authority's last list. Every crate test passed, but the slow clock's script gave 720 h again (3 of 3 runs): at its start, the authority
recovers its list from before the step from the relays. The step now holds its own latest time.

**Test.** `only_a_jump_that_reverses_the_step_changes_a_later_relays_date`. The two scripts give 50 h and 0 h.

**Cost.** `clock-steps.json` is written every 10 minutes for up to 3 days after a step. A stop as long as the step still counts as a jump, and takes at most the step's length from the relays that joined since.
A slow clock that is corrected in several jumps, with signatures between them, needed [the relays' clocks](n-authority-clock-inflates-ages.md).
