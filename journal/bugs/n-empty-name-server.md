# An exit believed a name server without any records

**Found by** an independent model's test of the clients and connectors. [F31](f31-name-server-denials.md) had left it open.

**How it showed.** One of three exits had a server that answered every query with an empty success. 63 of 180 requests got "host not found", and the exit logged nothing.

**Cause.** The check for a server that denies everything looked only at NXDOMAIN.

**Fix.** Empty answers start that check and count in it. A forwarder that passes only addresses gives the root an empty answer too, so `a.root-servers.net` must also have no address.

**Test.** `a_server_without_any_records_is_an_outage` fails without the fix. The script now has 0 failures in 90.

**Cost.** Up to three more queries in 5 s.
