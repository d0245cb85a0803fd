# Refusals at an outdated address reset the streams of the same endpoint

**Found by** an independent model's test of clients and connectors. Two `endpoints` entries had one identity, and one an outdated port. While the endpoint was paused, requests to that entry reset 10 of 10 sessions of the correct one.

**Cause.** Failures were kept by identity alone, so "not listening" at one address applied to all.

**Fix.** The key of an endpoint's failures and verified links is now derived from its identity and its address.

**Test.** `refusals_at_an_outdated_address_reset_no_stream_of_the_same_endpoint`, which fails if both entries have one key. The testing model's script passes. No cost is known.
