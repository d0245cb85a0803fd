# A full guard sent its client to the authorities at once

A suspicion from an independent model's reading of [F22's fix](f22-client-contacts-authorities.md), confirmed by the test below.

**Cause.** A guard at its limit refuses the connection in the TLS handshake. The round took that for a guard that is down, although it waits for one that answers "busy".

**Fix.** Such a refusal postpones the fallback in the same way.

**Test.** `client_asks_a_full_guard_again_before_the_authorities` fails without the fix, and checks that the fallback still comes.

**Cost.** Lists are up to 2 minutes later while the guards are full.
