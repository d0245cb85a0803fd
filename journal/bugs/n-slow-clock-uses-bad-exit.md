# A client with the clock of its last shutdown used a bad exit

Found by an independent model's test of the operator's tools.

**How it showed.** With a clock 3 days behind, 9 to 20 of 30 streams used an exit that all authorities had put in `bad_exits`, without a clock warning (5 of 5 runs).

**Cause.** Verified lists from the future were reduced to their times, and the saved ones were valid on the local clock. The warning compared that clock with the saved lists.

**Rejected.** Emptying the view once a majority has signed lists from the future: a node cannot tell whose clock is wrong, so a sole authority with a fast clock
would stop its whole network at once. Using those lists instead of the held ones: a cache could replay a list that was once signed on a fast clock, and so revive relays.

**Fix.** The store keeps those lists in memory. The view has only the relays that they also list, with equal roles and family. The warning uses the signed time.

**Test.** `clocks::lists_from_the_future_revoke_relays_and_confirm_the_clock_warning`. In the script, 0 of 30 streams use the exit, and the warning is set.

**Cost.** A second list per authority while clocks differ.
