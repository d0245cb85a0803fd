# The checker could score a late exchange as 0 ms

**Found by** an independent model's review of the checker's rule for stalls before a fault.

**Cause.** The checker chose the longest part of an exchange outside the excused periods, counted from its scheduled time, but timed it from its start. A part before a late start won, and hid the wait after the fault.

**Fix.** The parts are compared from the start, as the review proposed.

**Test.** `time_before_the_start_of_an_exchange_hides_no_later_wait`.

Cost: none.
