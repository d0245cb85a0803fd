# Broken IPv6 at the middles delayed a killed exit's resets by 55 s

**Found by** an independent model's test of [the race between addresses](n-second-relay-address-unused.md). The middles had an `unreachable` IPv6 route, or dropped IPv6. The killed exit's IPv4 port refused, and 6 of 6 streams hung for 55 s.

**Cause.** A relay reported a closed port only if every address refused.

**Failed attempt.** We counted 500 ms of silence in an unlisted family as a refusal. The next test rejected IPv4 and dropped IPv6 at a running exit for 2 s, which reset 12 of 12 streams, so 853cd27 undid it.
No rule at the middle alone could pass both tests, since its connects see the same.

**Fix.** The two cases differ in how the links ended, which the client [now requires](n-exit-address-taken.md) anyway. A closed port is then harmless by itself.
A relay reports it if one address refuses and no other accepts within 1.3 s, which covers one lost SYN.

**Test.** `a_silent_address_does_not_hide_the_closed_port_of_a_relay`.

| Script, one run each | Before | After |
|---|---|---|
| Killed exit, `unreachable` route | Reset after 55 s | 0.2 s |
| Killed exit, IPv6 dropped | Reset after 55 s | 1.5 s |
| Running exit, 2 s of rejected IPv4 and dropped IPv6 | Resumes | Resumes |

**Cost.** A relay with a closed port at one address is not reached at the other over a round trip of more than 1.3 s.

That rule lost streams in a one-way cut, and was [narrowed](n-stop-report-regressions.md) to the address of a recorded stop.
