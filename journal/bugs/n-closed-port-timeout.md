# The two-minute bound at a closed port reset the sessions of running endpoints

**Found by** an independent model's test of [that bound](n-endpoint-reset-regressions.md), in two ways.

- One exit's firewall always rejects the endpoint's port. After 130 s, 6 s of resets at the endpoint's address ended a session, in 4 of 4 runs.
- An endpoint with a dynamic DNS name moves, and a host with a closed port gets its old address. All sessions were reset in 3 of 7 runs.

**Cause.** Any exit's reports counted towards the two minutes, even while the session worked. And exits cache a name for up to 9 minutes, so all of them can report a closed port at the wrong host for longer than the bound.

**Rejected.** Counting only verified reports and exempting named endpoints would mend both cases. But no duration proves that the closed port is the endpoint's: a user who needs three minutes to correct an address would still lose every session.

**Fix.** We undid the bound. A closed port ends an open session only if the endpoint has also closed a link.

**Test.** `stream_resumes_after_exits_found_a_closed_port_at_a_stale_address_of_its_endpoint`.
`stream_of_a_killed_endpoint_is_reset_although_no_exit_saw_its_link_close` came with the bound, and now tests both sides of the 15 minutes.

**Cost.** If no exit reports that a killed endpoint's link closed, its sessions are reset only at its restart or after 15 minutes.
The README lists that, with `stream_of_a_killed_endpoint_is_reset_promptly_although_its_link_timed_out`. After a change of a name's address, sessions still pause until one exit's cached entry expires.
