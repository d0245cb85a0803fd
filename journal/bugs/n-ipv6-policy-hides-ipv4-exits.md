# Exits that allow only IPv6 hid the others

**Found by** an independent model's test. Three of six exits had `accept [::]/0:*`, and 9 of 200 requests for an IPv4-only name got a policy error.

**Cause.** An exit counted as likely to serve a name if it allowed either IP version. It is the mirror of [this bug](n-ipv4-policy-hides-ipv6-exits.md).

**Fix.** A name prefers exits that allow IPv4, until an exit reports that it has only IPv6 addresses: 0 of 200.

**Test.** `name_goes_to_an_exit_that_allows_ipv4` failed before.

**Cost.** An exit that allows only IPv6 gets fewer streams.
