# A request for an endpoint that no exit allows failed only after 30 s

**Found** as a suspicion from an independent model's test. We first suspected `authorized_clients`, but that refusal took 10 ms.

**Cause.** A server's exit is selected with the request, and an endpoint's only with the route. The pool treated every obstacle to a route as temporary.

**Fix.** A request that no far end has seen fails at once if no exit's policy allows its endpoint. An open stream still waits for such an exit to return.

**Test.** `request_for_an_endpoint_that_no_exit_allows_fails_at_once` failed before. On real processes SOCKS reply 2 took 30.0 s, and now takes under 10 ms. There is no cost.
