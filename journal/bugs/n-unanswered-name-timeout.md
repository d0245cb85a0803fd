# A name that no resolver answered was reported as a timeout

Found by an independent model's test of the preceding fixes. It was a regression of [F31's fix](f31-name-server-denials.md).

**How it showed.** The name server was silent for one domain. The application got SOCKS reply 6 after 30 s, and the client logged nothing. `6cee33f` gave reply 4 and logged the cause.

**Cause.** An exit now waits 10 s for its name servers, so the request's time ended during the third exit's lookup. The client then dropped what the first two had said.

**Fix.** Their resolver failures are the result. A first attempt extended the rule that keeps a destination's answer, which never applies while an exit has the request.

**Test.** `resolver_failures_are_reported_when_the_last_exit_outlasts_the_request` fails without the fix.

**After.** The reproduction script and its control pass.

**Cost and rest.** The answer takes 30 s, where `6cee33f` took 15. If an earlier exit's resolver failed and a later exit's connect outlasts the request, the error names the resolver.
