# One guard's crash reset streams because the other was full

**Found by** an independent model's test of the core. With one guard of 2 Mbit/s, the other's crash reset 59 and 60 of 150 streams, while two reserves were idle.

**Cause.** A client can fill both guards, and a guard's reserve for moves is half of its own capacity. A full guard is not down, so no reserve was tried, and the streams reached `EXIT_RESUME_TIMEOUT`.

**Fix.** While a preferred guard is down, a resume that every working guard refuses may use the first reserve, and the second if that is full or down too. Streams leave them when the guard returns.
Refusals alone still lead to no third guard, and new streams get no reserve. An attacker who stops one guard and fills the other gets two fixed reserves, as a blocking network already does within 2 s.
Reserves can be full as well, so the 55 s now count from the last time that a guard refused a resume, up to the exit's 15 minutes.

**A failed attempt.** Counting both reserves as active whenever a guard was down kept streams on a substitute after one preferred guard had returned. Only those that a resume has needed count.

**Tests.** `streams_that_the_remaining_guard_refuses_use_a_reserve_until_the_other_returns` and `streams_that_four_guards_cannot_take_wait_for_fifteen_minutes` fail without the fix. The script reset 0 of 150 in one run.

**Cost.** Up to two more guards learn the client's address. While guards refuse resumes, a stream whose exit is silent gets its reset later.
