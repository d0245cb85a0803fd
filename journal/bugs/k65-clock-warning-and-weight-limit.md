# No warning of a wrong clock behind bridges, and a weight above its limit

**Found by** an independent model's test of the directory. A client with bridges whose clock was 25 hours ahead had no relays, and no warning with the offset. A listed weight stayed at 1.227 times its test's result, where the limit is 1.143.

**Cause.** Only an authority could report a clock that is ahead, and such a client asks none. And the tolerance that keeps diffs small was applied after the limit.

**Fix.** A client without relays that can ask no authority reports its caches' offset. A weight that a test limits falls at once.
A relay that lowers its claim to exactly the limit, before the next list, still keeps a weight of up to an eighth more.

**Test.** `client_that_can_ask_no_authority_warns_of_a_clock_on_which_all_lists_have_expired` and `listed_weight_falls_to_the_tested_limit_although_it_is_within_the_tolerance`.

**Cost.** A guard that replays expired lists to such a client can cause a false warning.
