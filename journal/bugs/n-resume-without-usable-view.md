# Without a usable view, a middle's restart reset streams

A suspicion from an independent model's test of the operator's tools.

**How it showed.** With the client's clock 2 h behind, or all guards unlisted, a stream was reset 55 s after its middles restarted, although every relay worked (2 of 2 runs).

**Cause.** A resume chose its route from the present view, which had no guard.

**Fix.** The client keeps a usable view, and a smaller one replaces it only after an hour, since the last usable one may have a single guard.
It serves only streams that have no circuit left, while the present view is unusable and has no route. New streams do not join such a circuit, and `excluded_relays` still applies.

**Test.** `relay_changes::open_stream_resumes_without_a_usable_view_but_no_new_one_opens`. In both runs of the script the stream has no gap over 1 s.

**Cost.** In that state a resume can pass through a relay that has been unlisted since. Relays allow that for an hour. Keeping the larger view proved [wrong](n-resume-uses-denied-relay.md).
