# Running real processes: test networks, status and the package

## Ports and orphans in `testnet up`

Nodes must know each other's ports before they start. Binding port 0 and closing the socket leaves a
window in which any outgoing connection can take the port, and the window reopens at each restart. So
the parent keeps a socket bound but not listening. A daemon binds beside it with `SO_REUSEADDR`, and the
port of a dead node still refuses connections.

Cleanup in the parent cannot run after SIGKILL. Nodes therefore set a parent-death signal, asked for
through an environment variable, because setting it between `fork` and `exec` needs `unsafe`.

`/ready` alone is too weak for "usable through every relay": a client is ready with any three. The
manifest waits until every relay and client lists all relays, which took 3.0 s for the default network.
Clients start last: one that started with the relays built circuits before these knew each other, was
refused, and avoided healthy relays for its first seconds.

## `status` takes two readings

Rates and percentiles need an interval. A sampler in the daemon would wake every idle relay each second
for a reader that is almost never there. The daemon returns its counters instead, and the command
subtracts two readings, so `status` takes a second and cannot disagree with `/metrics`. In an 80-column
terminal, `top` at first cut the identity short, and showed a downloading client as nearly idle because
it had no receive rate.

## No DNS at the client

The tests use `.finch` names, which shows that the proxy gets the name but not that nobody else does.
For that, the applications and the client ran in a mount namespace with one mock resolver, and the exits
with another. curl (SOCKS5 and HTTP CONNECT), ssh, scp, rsync, git and Chromium looked up 12 names at the
exits' resolver and none at the client's, which did see a control lookup. In the same run, 1 GiB arrived
intact by curl download (6.3 s), curl upload (5.6 s), scp (9.0 s) and rsync (10.1 s), on shared cores.

## The package under a real systemd

A static check of a unit does not show whether its sandbox lets the daemon work. So the package was
installed in a minimal Debian 12 under QEMU, with no `testing_network`, and all four units ran with the
packaged files plus the required keys.

- The exit was listed 64 s after `systemctl enable --now`, with an authority that had just started too.
  Streams to a server and to an endpoint worked 2 s later.
- Reload, a refused reload, upgrade and purge behaved as documented. `systemd-analyze security` gives 1.4.

`DynamicUser` would have spared the system user, but then the file with `family_secret` must be readable
by everyone. The unit reports readiness once it listens, not once it is listed: otherwise an outage of
the authorities would make systemd kill a healthy relay at its start timeout.

The first `/metrics` had a bucket bound of 1.8e308 beside `+Inf`, because `prometheus-client` no longer
treats `f64::MAX` as infinity. On an unshaped loopback download, a `monthly_quota` of 200 MB first
stopped at 300 MB (51412a6), and with faster polling (ec9a1d6, a debug build) at 245 MB.
