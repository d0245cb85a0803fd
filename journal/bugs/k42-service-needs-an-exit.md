# Hidden services needed a listed exit, and took no reserve guard

**Found by** an independent model's test of hidden services. After the only exit had left, new requests failed and an open stream did not resume.

**Cause.** `get_view` required a relay for every position of an ordinary path.

**Fix.** It requires a guard, stores and gateways. A client that has never seen a complete network still draws no guards.

**Test.** `service_is_reachable_while_no_exit_is_listed` fails without the fix. The case passes.

**Cost.** None.

## The reserve guard

With one guard down and the other full, a stream to a service had not resumed after 40 s, where one to a server takes 0.3 s. Sessions used only the reserves that the pool had connected for its own streams.
A resume that a guard has refused now takes the pool's two fixed reserves, in order. Its lane then takes no further stream, since reserves are for open streams only.
`stream_resumes_through_a_reserve_if_one_guard_is_down_and_the_other_is_full` is the test.
