# A service blamed the middles for its guards, and a long key kept the parser busy

**Found by** independent models' tests, as leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With its guards unlisted, a service's status said "too few allowed middles" | Every missing route had that error | Without a listed guard, it names the guards | `service_whose_guard_is_unlisted_names_the_guard_as_its_problem` |
| An unknown key of 15 MB kept `check-config` busy for over 40 s | The whole key was compared with each known one, to suggest a spelling | Only a start that is too long to match is compared | None, since only the time differs |

Cost: none.
