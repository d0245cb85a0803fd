# An exit connected from an address that `exit_source_addresses` did not list

Found by a model's test of the clients.

**How it showed.** With only an IPv4 address listed, a server that was reached over IPv6 saw the host's main address.

**Cause and fix.** A missing family left the choice to the kernel, which suits only the default. An explicit list now excludes that family, for streams and endpoints alike, and the client tries another exit.

**Test.** `a_family_that_the_listed_sources_lack_is_not_used` fails without the fix. The script's server sees no connection, and in its control the listed address.

**Cost.** An operator who relied on the fallback adds `"::"` or `"0.0.0.0"` to the list.
