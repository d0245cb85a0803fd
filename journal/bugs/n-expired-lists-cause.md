# Expired lists were reported as a network without relays

Found by an independent model's test of the operator's tools.

**How it showed.** After 25 h without authorities a client said "no majority of the authorities lists a relay yet" (6 of 6 runs).

**Cause.** A guard's answer cleared the download error, and expiry had no message.

**Fix.** The problem names the lists' age and the possible causes, after any download error.

**Test.** `clocks::status_names_expired_lists`.
