# A client answered from lists that it was about to replace

**Found by** independent models' tests of the directory (K59) and of hidden services (K39). After a start, 9 of 20 first streams used an exit that the authority had marked as bad. With yesterday's lists, 5 of 6 first requests to a running service got "not published".

**Cause.** A circuit from the saved lists is built faster than a diff of 10 kB arrives. `is_current` only deferred rejections, and the fetch of a descriptor took its day from any view.

**Fix.** The subscriber says whether its view *is outdated*. While it is, the pool and the sessions build circuits but attach no new stream, and a fetch yields no verdict. Resumes do not wait. After 10 s online without a download, the client uses its old lists, once for each outage, because the network has to outlast its directory servers.

**Wrong guesses.**

- Waiting for `is_current` would not have covered the usual wake-up. That flag turns true after a *failed* round too, and a laptop's first round fails at once, before its network is up. A view therefore also counts as outdated while rounds fail and the lists are not fresh, and the pool has the failed round repeated as soon as a guard answers. A guard that answers with old lists does end the wait, or every stream would wait while the authorities are down.
- No event told a running pool that its lists had aged, since nothing changes during a suspend. The driver now asks before each batch of events.
- Holding the stream was not enough. The first version of the test still saw the bad exit: a new view retired the group, but left the waiting stream in it, because until now a stream had never waited beside a finished circuit.
- Waiting for the end of the *round* was a regression, which an independent model's test of this fix found. With one authority down, a round asks the second guard for the missing list, and with that guard silent, every first stream waited the whole 10 s instead of 0.1 s. The first server's answer now ends the wait (`one_guard_ends_the_catch_up_while_the_round_waits_for_a_silent_one`).
- Ending it at *any* answer let a guard with lists of three hours ago decide, although the other guard had current ones. The first answer now counts only with a current majority (`guard_with_old_lists_does_not_end_the_catch_up_before_the_next_is_asked`, which fails without that). If the authorities are down and the second guard is silent, the first stream waits the 10 s again.

**Test.** `first_stream_uses_no_exit_that_the_pending_lists_withdraw`, `wait_for_lists_times_out_once_for_each_online_period` and `failed_round_leaves_old_lists_outdated_and_a_guard_without_newer_ones_does_not` fail without the fix. The cases now give 0 of 20 and 0 of 6.

**Cost.** The first stream after a start, a dormancy or a suspend waits for one download, which runs beside the guard's handshake and the build.
