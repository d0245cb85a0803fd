# A connection's second page fell to a download's share

**Found by** the real-time runs of `browsers-8`, which left a page of 1.5 MB unfinished in one run of three after [an earlier fix](n-page-weight-collapses.md). On a loaded host we saw it in five runs of eight, and never in virtual time.

**How we traced it.** It was always the second page, which took either 7 to 10 s or over 21 s. We logged each declared age that raised a flow's own by over 3 s. At the second page's first byte, the exit declared 19 s: the first page's 12.5 s, plus the pause of 7 s.

**Cause.** The exit notes at each turn whether a stream has waited for its window, and counts the time until the next arrival as backlog. If the answer's last turn brought no data, that note outlived the answer.
It was ignored for an idle stream, but a request ends that state before its answer arrives. So any keep-alive connection could start an answer as an old download.

**Fix.** The note ends when the stream becomes idle, or makes a request after a pause.

**Test.** `pause_between_two_answers_does_not_age_the_second`. Without the fix, its second answer declared an age of 14 s.

**Result.** Both pages finished in all of 12 real-time runs on that host, the slower one in 12.0 to 14.1 s. The line itself needs 11.3 s for it.

Cost: none seen.
