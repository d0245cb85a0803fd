# A killed relay stayed listed if no other remote relay passed

Found by an independent model's test of the preceding fixes. It was a regression of [F36's fix](f36-partitioned-authority.md).

**How it showed.** Four relays shared the authority's /16, and the only other one was killed. It was still listed after 90 s; `6cee33f` took 8 s.

**Cause.** A remote relay's failure counted only after another remote relay's success, even if its host had answered with a reset.

**Fix.** Without such a success, an answer counts if most of all relays pass, and otherwise after an hour. Believing every reset would let the authority's own firewall empty its list again.

**Tests.** `killed_minority_is_unlisted_although_no_remote_relay_passes` and `refusing_majority_stays_for_an_hour_if_no_remote_relay_passes` fail without the fix. They replace the half of
`relays_on_the_host_of_an_authority_never_prove_its_connectivity` that asserted this bug.

**After.** The reproduction script and its control pass.

**Cost and rest.** A firewall that answers with resets now unlists the remote relays of an authority that has most relays in its own subnet, and those of any other after an hour.
If every remote relay is *silent*, they stay listed, because that is exactly what a partition looks like.
