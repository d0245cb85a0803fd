# Two addresses took a loaded guard's starts

**Found by** a review of the threat model (J37). Two addresses that kept requesting circuits held 18 of the 20 starts of a second.

**Cause.** A client may hold seven times what stays free, which leaves a fifteenth beside two. That rule suits slots that last, since it converges as they end. But new users arrive between the requests of a flood, and need their room at once.
Once they had taken the rest, the flood's refusals also counted as a crowd, whose limit of 28% then refused everybody.

**Fix.** A client has a share of a sixteenth of the limit, rounded up. Below it, its request passes the starts that others hold beyond theirs, by up to half of the limit. Above it, its refusals make no crowd.

Our first version made a single start the share. Most of the 40 clients of `transient-faults:crowd` then had one, the guard never saw a crowd, and admitted chat gained 2 s.

**Tests.** `two_addresses_leave_new_users_a_third_of_the_starts_of_a_guard` was an expected failure. `a_few_addresses_that_keep_requesting_circuits_refuse_no_new_user_of_a_guard` covers 20 s with up to six addresses.
With eight, it refuses one of five new users a second. No real guard was flooded.

Cost: up to half again as many starts in a second in which a few clients have most of them.
