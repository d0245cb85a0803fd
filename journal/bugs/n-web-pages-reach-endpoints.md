# A web page could reach the user's private endpoints

**Found by** using Chromium with the recipe's flags beside a configured endpoint.

**How it showed.** A plain HTTP page ran `fetch("http://git.finch/change", {method: "POST"})`, and the private server logged the request, 3 of 3 times.
An unconfigured name failed within 5 ms, so a page could also list the user's names. An exit can insert such a script into any plain HTTP page.

**Cause.** The client attaches its identity to every stream to an endpoint, whoever chose the name.

## Options

The proxy needs a sign that the user chose the destination. `finchway connect` has only the proxy's address, and a packaged client's files are not readable by its users.

| Option | Verdict |
|---|---|
| A secret per client or endpoint | Not built. Every `ProxyCommand` would need a path to it. It would also exclude other local users, who can use the proxy by design |
| A second listener | Not built. `connect --socks 127.0.0.1:9050` is in every user's ssh file, and a page can send HTTP to any loopback port |
| A list of ports per endpoint | Not built. The names remain visible, and a web service remains reachable |
| The username `finchway-connect`, which `connect` already sends | Our first choice. But all programs would share one username, and a browser that isolates by site puts the site's name there, which an exit can choose |
| A suffix in HTTP proxy credentials too | Rejected. A server's 407 makes a browser prompt for them and then send them for every page. A page can also write HTTP to the port, so one framing error would let it add the header |
| **The suffix `+private` of a SOCKS5 password** | Chosen. No page controls that field. The suffix is removed before isolation, so it neither joins nor separates circuits |

A request without the suffix looks its name up in a table of only the endpoints with `allow_any_program`. It thus runs the same code on the same data whether or not the name is private,
and there is no delay to equalize. The error text is the same for both, and names both causes.

## Measurements

Medians of 1,000 interleaved requests for each name, in µs, as private / unknown; three runs of a debug build on a busy host. Each protocol gave one distinct reply.

| SOCKS4a | SOCKS5 | RESOLVE | CONNECT | Plain HTTP |
|---|---|---|---|---|
| 77.5 / 77.4 | 84.8 / 84.3 | 154.9 / 168.3 | 90.1 / 89.8 | 213.8 / 219.1 |
| 74.7 / 75.2 | 87.4 / 87.0 | 149.5 / 150.3 | 81.5 / 82.3 | 188.2 / 192.0 |
| 78.8 / 78.0 | 74.7 / 80.5 | 146.8 / 146.1 | 70.4 / 69.8 | 196.6 / 196.7 |

**Tests.** `private_endpoint_is_an_unknown_name_without_the_password_suffix` compares the replies of 16 forms of request, and
`chromium_page_cannot_tell_a_private_endpoint_from_an_unknown_name` runs a page through SOCKS5 and HTTP. Both fail if every request uses the full table.

**Cost.** A program other than `connect` needs the suffix or `allow_any_program`. One that speaks only HTTP to a proxy, and a browser, need the latter.
