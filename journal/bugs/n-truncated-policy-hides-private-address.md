# A client rejected a private address that an exit's policy names after its 127th rule

**Found by** an independent model's test of clients and connectors, with 130 `accept` rules for single private hosts.

**Cause.** A published policy of over 128 rules ends in `accept *:*`, so as to err toward accepting. But `*` names no private range, so the client rejected the address without asking the exit.

**Fix.** A summary of exactly that form may allow any address that none of its rules rejects. The format is unchanged, and the exit enforces the whole policy.

**Test.** `private_address_that_the_lost_tail_of_a_policy_names_is_left_to_the_exit`, which failed before. The testing model's script passes.

**Cost.** Such an exit sees, and refuses, requests for other private addresses.
