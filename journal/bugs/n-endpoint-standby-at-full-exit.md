# A full exit closed the standby of an endpoint's streams

A suspicion from an independent model's reading, confirmed by the test below.

**Cause.** An exit's reserve for activating standbys was the number of its own streams, and it cannot count those that it forwards to an endpoint. The standby closed as soon as it carried a moved stream.

**Fix.** The reserve is at least that for [forwarded moves](n-endpoint-resume-at-full-exit.md), half the capacity, unless memory is short.

**Test.** `a_standby_to_an_endpoint_activates_at_a_full_exit_without_streams` fails without the fix.

**Cost.** Any client's standbys can take an exit 50% beyond its capacity, as forwarded moves already could.
