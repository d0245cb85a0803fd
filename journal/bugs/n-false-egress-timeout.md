# A quiet exit gave up on a slow server after 4 s

From [the resolver's record](../exit-resolver.md).

**Cause.** An exit cannot tell a slow server from its own firewall, so it ended a connect after 4 s unless another host answered on that port. Each retry started again, so a server that needs more
than three SYNs could never be reached.

**Fix.** The first attempt still ends after 4 s, so that the client leaves a blocked exit. If every exit times out, the client asks one again, and an exit gives the same circuit's repeat 16 s.
Remembering only the destination would have made each new client of a blocked exit wait that long. The answer stays `egress_timeout`, so it is never final.

**Test.** `exits::one_silent_host_is_no_blocked_port_and_is_reached_if_it_answers_late` checks that the second attempt outlasts 6 s of dropped SYNs, and fails without the longer repeat.
Its first version only dropped them for 13 s, and passed without the fix, because a fourth short attempt got through.

**Cost.** A request to a dead host fails after about 30 s instead of 12 (calculated).
