# K53: `finchway run` said that existing records do not exist

**Found by** an independent model's test of everyday programs.

**Symptom and cause.** The run's resolver answered every type but A and AAAA with an empty success, so 9 of 9 MX, SRV and TXT records were denied.

**Fix.** Such a query gets `NOTIMP`, and the cause is printed, except for HTTPS, SVCB and PTR, which programs try routinely.
The empty answer remains where it is true: for `.finch`, `.localhost`, and the reverse names of placeholders and loopback addresses. glibc would take an error there for a temporary failure.

A lead from the same test was real too: `a.-c.example` reached the exit as `a.\-c.example`, because the name was formatted for a zone file.

**Tests.** `unsupported_type_is_an_error_unless_the_record_cannot_exist` and `label_with_a_leading_hyphen_stays_unescaped`.

**Cost.** None.

**A regression,** found by an independent model's test of the fix. `gpg --recv-keys` stops at any error of its optional SRV lookup, and `getnameinfo` returned `EAI_AGAIN` instead of the number.
PTR now gets `FORMERR`, which glibc takes for final. The five SRV services of gpg and apt get the empty answer again, which can be untrue, but only makes them use the name itself.
