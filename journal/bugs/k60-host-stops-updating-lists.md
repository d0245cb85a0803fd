# A host of a hidden service stopped updating its lists

**Found by** an independent model's test of hidden services. After one list without its two guards, the host downloaded nothing for a day, also across restarts, and its service was "not published" after midnight.

**Cause.** A host asks only its guards, so that no authority sees its address when an attack takes them down. It looked their addresses up in the present view, and so had no server at all.

**Fix.** The subscriber keeps its guards' last listed addresses in `guard-addresses.json`. Two further exits close the remaining dead ends: a host that knows no address asks the authorities, which also frees a data directory of 0.4.0 in that state, and so does one that has had no download for one to two hours. The pool's probe of the network contacts them after the same time anyway.

**Rejected.** Keeping the addresses only in memory is shorter, but a restart would then have shown the host to an authority. `guards.json` was no place for them, since configured guards are not in it.

**Test.** `host_asks_its_unlisted_guard_at_its_last_address_also_after_a_restart`, `host_that_knows_no_address_of_its_guard_asks_the_authorities` and `host_whose_guard_has_been_down_for_two_hours_asks_the_authorities` all failed before. In the case, 5 of 5 requests now reach the service.

**Cost.** One more file. A client whose listed guard fails also tries its unlisted one before the authorities, which takes up to 1 s.
