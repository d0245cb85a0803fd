# A reload during a drain ignored `shutdown_timeout`

**Found by** an independent model's test: the reload from "5 s" to "1 h" reported success, and the stream was reset after 5 s, in 3 of 3 runs.

**Cause.** Relays and endpoints read the value once, at SIGTERM.

**Fix.** The drain reads it at each poll. It still counts from SIGTERM, and can expire up to 0.1 s late.

**Test.** `reload_during_a_drain_applies_shutdown_timeout`.
