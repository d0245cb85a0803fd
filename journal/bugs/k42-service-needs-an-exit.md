# Hidden services needed a listed exit

**Found by** an independent model's test of hidden services. After the only exit had left, new requests failed and an open stream did not resume.

**Cause.** `get_view` required a relay for every position of an ordinary path.

**Fix.** It requires a guard, stores and gateways. A client that has never seen a complete network still draws no guards.

**Test.** `service_is_reachable_while_no_exit_is_listed` fails without the fix. The case passes.

**Cost.** None.
