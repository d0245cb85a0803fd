# `check-config` accepted addresses that no peer can reach

Found by an independent model's test of the operator's tools: port 0 in `listen` and in an endpoint's address, and two authorities at one address.

**Cause.** Nothing checked them.

**Fix.** Port 0 is an error in `listen`, `advertised_addresses`, `endpoints` and `authorities`, and so are two identities at one address. `network sign` rejects such a draft.
A `network_file` only gives a warning, because it may be signed, and an error would stop every node of a network that works with its other authorities.
`socks_listen` and `metrics_listen` may still have port 0, since no peer needs them.

**Test.** `config::addresses_that_no_peer_can_reach_are_rejected` fails without the fix.

**Cost.** A daemon with such a file no longer starts.
