# An exit without a descriptor reported an unreachable endpoint

**Found by** an independent model's test of the core. The request failed after 30 s with SOCKS reply 4 (2 of 2 runs), and the exit's status showed no refusal.

**Cause.** The protocol had no answer for an exit's own shortage, so it said `Unreachable`. The status ignored the streams' limit of 75%.

**Fix.** The exit answers `ExitFull`, which the client counts as a refusal by that exit. From any other hop it still counts as `Unreachable`, so a guard gains no way to fail circuits unnoticed.
A plain `Refused` was rejected on paper: clients attribute it to the endpoint, and would avoid that at every exit.

**Test.** `exit_without_a_descriptor_is_not_reported_as_an_unreachable_endpoint`.

**After.** Reply 1 after 0.6 s, with "every usable exit refuses new circuits: descriptors" (one run).

**Cost.** A new cause in `ExtendFailed`, within the unreleased version 3.
