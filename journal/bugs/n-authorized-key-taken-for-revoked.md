# An authorized key was taken for a revoked one after midnight

**Found by** a model's reading of the fix for revoked keys ([K41](k41-killed-service-and-revoked-key.md)). It was never seen in a run.

**Symptom.** A key is added shortly before midnight, and the next day's stores miss that upload. During an outage of the service after midnight, the visitor reads their descriptor, and resets its streams as revoked.

**Cause.** Revisions started at 1 each day, so any descriptor of a later day counted as newer. But a day's first descriptor is sealed before the previous day's last ones.

| Option | Verdict |
|---|---|
| Distrust a later day's rejection for 3 hours | Not built. A real revocation in that time would leave its streams hanging for 15 minutes |
| Also ask the previous day's stores | Not built. They get no revocation once the service has left that day |
| A sequence number inside the descriptor | Not built. The layer that a revoked client can read has no free byte |
| **A sequence number in the revision, behind a secret offset for each day** | Chosen. Stores and visitors of 0.4 only compare revisions within a day, so they need no change |

The number is at least 1,024 times the directory's time. A plain counter would restart with the service, and could then fall behind a descriptor at a store that it cannot reach.

**Test.** The last three cases of `only_a_later_revision_revokes_an_authorized_key`. By the old rule, the one with the earlier number is a revocation.

Cost: a store can tell a service of 0.4 from a newer one, and sees by how much the host's lists have advanced between two uploads. With a service of 0.4 the old rule still applies.
