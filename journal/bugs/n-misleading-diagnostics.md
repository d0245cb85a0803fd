# Two wrong reports of a service, and a long key that kept the parser busy

**Found by** independent models' tests, as leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With its guards unlisted, a service's status said "too few allowed middles" | Every missing route had that error | Without a listed guard, it names the guards | `service_whose_guard_is_unlisted_names_the_guard_as_its_problem` |
| A private service that a controller added again as public reported `UPLOADED` within 10 ms | The instance is reused, and its private descriptor counted | The wait also ends only once the stores have the present list of clients | `service_that_turns_public_is_published_only_after_its_upload` |
| An unknown key of 15 MB kept `check-config` busy for over 40 s | The whole key was compared with each known one, to suggest a spelling | Only a start that is too long to match is compared | None, since only the time differs |

Cost: none.
