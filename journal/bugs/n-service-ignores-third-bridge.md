# A service ignored its host's third bridge

**Found by** an independent model's test of the clients. With two of three bridges down, the host's own streams passed, but its service was unreachable.

**Cause.** Hidden services took the first two configured guards as preferred, and the others as reserves, which a service uses only after an hour.

**Fix.** All configured guards are preferred, as in the pool. The service takes the first two that work.

**Test.** `service_uses_the_last_of_three_configured_guards` fails without the fix. The case passes.

**Cost.** Whoever takes the guards down can move the service to each guard that its operator has named.
