# Restricted networks

## The problem

A client had to reach an authority and then its guards directly, on any port. Behind a firewall that passes only the web's ports, a mandatory proxy or a censor, it never became ready.
The goal was that a new client starts under `reachable_ports`, `upstream_proxy` or `bridges`, and never makes a connection that the setting forbids. [indirect-links](indirect-links.md) covers the speed of such links.

## Where the rule is enforced

A client connects from three places: links to guards, downloads of lists, and the probes of authorities and reserve guards during an outage. Hidden services and `finchway run` use the first. Only relays open monitor connections, and a client resolves no name.

| Option | Result |
|---|---|
| Filter the choice of guards and caches | Needed, but not sufficient: five rules choose a guard, and a sixth would leak |
| One function opens every socket, and refuses what is forbidden | Chosen, together with the filter. A missed rule is then a failed attempt |

With bridges, the guard sample is neither used nor updated. Its members would otherwise count as unlisted, and the primary guards would expire after three days.
With `reachable_ports`, an unreachable primary guard is demoted at once, like an excluded one. Treating it as down would cost 15 s of probes at each start, because the authorities cannot confirm that the network is up.

Proxies and bridges need IP addresses. A host name would take a DNS query outside them.

## The first lists

With a proxy, the client asks the authorities through it. With a bridge, it asks the bridge's guard, whose identity is in the line. With only `reachable_ports`, it knows no address but the authorities'.

| Option | Result |
|---|---|
| Require authorities to listen on 443 | Rejected. The client cannot make them, and their few addresses are the first to be blocked |
| Built-in fallback relays, as in Tor | No public network exists |
| `fallback_caches` in the network file | Chosen. They are unsigned, since a cache can only withhold signed lists. `network show` adds them only with `--caches`, so that its output stays the same on all nodes |

A client with stored lists, even expired ones, draws a reachable cache from those. It does so only if none of its guards has a permitted port. Drawing whenever its guards are down would show its address to new relays in each round.

## A bridge without a daemon

In Tor a bridge is an unlisted relay. Here it is the transport's stock server, which forwards to a listed guard. The link's TLS ends at that guard, so the bridge has no identity, descriptor or code of ours.
The costs are that its users share one address's limits at the guard, and that two parties see what one guard would.

## The transport's process

- It exits at the end of its input, which also covers a client that is killed. Its process group is killed at each restart and when the client is dropped, which covers the children of a wrapper script. A program that ignores its input outlives a killed client, except under systemd.
- A program that does not answer `PROXY DONE` is not used, since it would bypass `upstream_proxy`.
- Its text is never logged. `PROXY-ERROR` can quote the proxy's URL, and the SOCKS library's errors quote the username, which holds the bridge's `cert`.
- A program that hangs after its start is not restarted. Nothing distinguishes that from a blocked bridge without a probe of its own.

obfs4proxy 0.0.14 answers "general failure" when a bridge refuses the connection. The first version passed that on, and a test that expected "connection refused" showed how little it says. So the client checks `cert` and `iat-mode` itself, and names the remaining causes.

`tokio-socks` was the first choice for SOCKS5, and was dropped on reading: its handling of the server's method has an `unimplemented!()`, and release builds abort on a panic. `fast-socks5` was a dependency already, and was used next.
The fuzz target then made it panic on a reply code above 8, with which any proxy could have stopped the client. So the handshake is now 60 lines of our own.

## Tests

The end-to-end tests run a new client and its transport under `strace`, and compare every destination of `connect` and `sendto` with the permitted ones, also while all bridges are down.
`scripts/measure-indirect-link` checks every packet that leaves the client's network namespace.

A second Finchway client was meant to be the test's proxy. Its exit refused to connect to the authority, so the tests use tinyproxy and microsocks. That was fortunate, since tinyproxy then broke the first window.
