# Endpoint entries: non-ASCII hostnames, port 0 and `.onion` addresses

Found by an independent model's test of the clients and connectors.

**How it showed.** A listed `büro.finch` was "not listed", and port 0 of an endpoint was refused by "exit policy", each in 10 of 10 tries. An `address` that ends in `.onion` was seen once at an exit.

**Cause.** Only requests were converted by IDNA and checked for `.onion`, not the configuration. The check for port 0 did not except endpoints, which ignore the port.

**Fix.** The configuration uses the functions that requests use. An `.onion` address is a configuration error.

**Tests.** The unit tests `indexes_a_non_ascii_hostname_as_requests_name_it`, `accepts_port_0_only_for_an_endpoint` and `rejects_an_onion_address`.

**After.** 5 of 5 opens succeed for each. **Cost.** A client with an `.onion` address no longer starts. That entry could never connect, since exits refuse to resolve it.
