# A server's reset was reported as an expired stream

**Found by** `tcp_parity::with_an_outage_of_the_client`, which failed once. Every row had the right bytes and the right end, but the client warned that its exit no longer had a stream.

**Cause.** A far end that has only a reset left for a stream releases it after 60 s without a circuit, and answered a later resume with `ResumeTimeout`. The outage has to begin while that reset is in flight, hence the rarity.
The log does not name the row, so we inferred this from the code, and then reproduced it in the engine's simulation.

**Fix.** The far end remembers the reset as that stream's answer. It costs nothing. After three minutes the token is forgotten too; the application then still gets its reset, and the warning is true.

**Test.** `reset_that_a_long_outage_has_lost_keeps_its_reason` fails without the fix.
