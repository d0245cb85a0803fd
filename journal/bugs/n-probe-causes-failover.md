# The exit's probe selected its second name server

**Found by** an independent model's test of [the fix that added the probe](n-resolver-refusals-and-retries.md). The first server had one zone and refused other names; the second had other addresses for that zone. 19 of 20 streams reached the wrong host.

**Cause.** The probe shared the lookups' failover, so the second server was asked first for 30 s after it had denied a random name.

**Fix.** Random names cause no failover, in the health check either: 0 of 20. A probe that is cancelled is now repeated, and one that fails is retried after 5 s, with exponential backoff.

**Tests.** `probe_that_the_first_server_refuses_causes_no_failover` and `failed_or_cancelled_probe_is_repeated`. **Cost.** A server with an allowlist gets those retries.

A client's own lookup outside the zone [did the same](n-error-response-causes-failover.md).
