# Subdomains showed a visitor's vanguards to any number of relays

**Found by** a model's reading of the threat model's limits. With `isolation = "destination"`, 40 subdomains of one service used 19 of 25 relays as third hops within a second.

**Cause.** The limit of eight third hops belonged to the isolation key, which then includes the host and the port.

**Fix.** It belongs to the isolation token. A limit for each token and service would not do, since a page's author can run any number of services.

**Test.** `isolation_by_destination_gives_the_hosts_of_a_page_no_further_third_hops` uses two services, and saw 12 third hops before. The case now gives 8.

**Cost.** With that setting, the sessions of one set of credentials share their eight third hops, as they do by default. They still share no circuit.
