# The ssh recipe leaked names and connections

**Found by** an independent model's test of the recipes, which captured the client's packets.

**How it showed.** `ssh Example.org` and `ssh example.org.` connected directly, 20 of 20 times. If the server offered GSSAPI, five logins to `home.finch` sent 20 queries to the local resolver.

**Cause.** `Host` patterns are literal and case-sensitive. Debian enables GSSAPI, whose library looks up the host itself.

**Fix.** The recipe uses `Match originalhost`, lists the names with a final dot too, and disables GSSAPI. The script now sees no packet.

**Test.** `ssh_recipe_covers_each_spelling_of_a_host_and_needs_no_local_lookup` reads the recipe from the manual, and fails with the old one.

**Cost.** No Kerberos login to those hosts.

**Key exchange.** A later test found 20 local queries in five logins if the user's own file enables `GSSAPIKeyExchange`. The recipe cannot simply disable it: an ssh without that patch rejects the whole file,
and `IgnoreUnknown` would override the user's own list. So the manual tells those users to add the line. `ssh_advice_disables_the_gssapi_key_exchange_of_later_settings` takes that line from the manual, and fails with another one.

**mosh and endpoints.** A later test found that `mosh home.finch` asked the local resolver, since only `example.org` had the unreachable `HostName`. `HostKeyAlias` takes no pattern or token, so each endpoint needs its own block, which the recipe now shows.
mosh then makes no connection to port 53 instead of two (one run each). The first test checks the name, and fails with the previous recipe.

## mosh with another method of finding the address

`mosh --experimental-remote-ip=remote` keeps the `ProxyCommand`, reads the server's address from `SSH_CONNECTION`, and then sends UDP directly. That gave a working session, 3 of 3 times, although the manual promised a failure.

| Option | Verdict |
|---|---|
| `Match command` for `mosh-server` | Not tried: it needs OpenSSH 10, and older ones reject the whole file |
| `Match exec` that tests `MOSH_CLIENT_PID`, which mosh sets for its ssh | Not tried: users must edit their file again, and ssh would print no cause |
| **`finchway connect` refuses to run with that variable** | Chosen. It protects files that follow the earlier recipe, and its message names the cause and the way to accept the leak |

mosh calls the variable unsupported, so `ssh_recipe_stops_mosh_before_it_sends_a_datagram` runs the real mosh (1.4.0) with the manual's recipe. It fails without the check.

With `--experimental-remote-ip=local`, mosh resolves the name itself and gives ssh the address (by reading its source). No ssh setting can prevent that lookup, and the manual says so.
