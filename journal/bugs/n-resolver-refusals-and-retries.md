# Four faults of the exit's resolver

**Found by** two independent models' tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No outage was reported behind dnsmasq without its upstream route | It refuses what it has not cached, which [the health check](n-resolver-health-check.md) took for an allowlist | After its first resolved name, an exit asks for two random ones. Servers that have ever answered those have no allowlist | `server_that_starts_to_refuse_uncached_names_is_an_outage` |
| One SERVFAIL failed a lookup, 20 of 20 | `attempts` only lengthened the timeout | An error response is retried that often, within the same timeout | `one_error_response_or_an_invalid_additional_record_fails_no_lookup` |
| An unparsable additional record failed a lookup | The whole message had to parse | Only the question and answer sections are read | The same |
| The warning outlasted a corrected `resolv.conf` | Only a stream or a reload read the file | Each health check reads it | `corrected_resolv_conf_ends_an_outage_without_a_new_stream` |

**Cost.** Two queries after a start or a change of name servers. Failover from a server that responds with an error takes another round trip, at most 250 ms in all.

## Open

The check knows a server only by its answers, so it misjudges three cases:

- A cache that has refused new names since before the exit's first lookup looks like an allowlist: `cache_that_refuses_other_names_from_the_start_is_an_outage`.
- An allowlist that drops other queries looks like a cache with a silent upstream server: `allowlist_that_drops_other_queries_is_no_outage`.
- An allowlist that is introduced while the exit runs looks like the dnsmasq above, until a restart: `allowlist_that_is_introduced_later_is_no_outage`.

In each pair the responses are the same, so a rule that repairs one breaks the other, as the earlier attempts showed. Counting refused names would let any client cause the warning.
Extended DNS errors (RFC 8914) might separate the first pair on servers that send them; we did not try that.
