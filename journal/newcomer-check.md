# Following the manual as a new user

A model that had read none of the source code used `3a9a0cc3` from the README and `docs/` alone. Each step ran once, on a loaded host.

| Step | Result |
|---|---|
| `demo`, and the client guide's `testnet up`, `curl` and `status` | Worked as printed. With a load average of 70, `demo` had an excess p99 of 26 ms, against 910 for `kist` |
| A network of one authority and ten relays without `testing_network`, and `finchway client --network` | Ready within 70 s; the guide announces a wait of 45 s |
| `serve`, and OnionShare through `control_socket` | A second client fetched the page, and an equal file of 3 MB |
| mosh under `finchway run` | A command took 0.07 and 0.10 s after a pause of the guard and the middle, 0.08 s after a kill of the exit, and 5.05 s after its pause, as documented |
| The library, from a git URL outside the checkout and without a lock file | The README's three examples worked. A service echoed 3 MB, and dropping its handle reset the stream. Seven kinds of wrong input each gave an error with its cause |
| The dashboard's 21 queries in a Prometheus server that scraped six daemons | Each returned series. The downlink's estimate is 0 until that line has held a queue, as its help text says |
| SIGTERM to all eight guards and middles at once, each restarted after its exit | They exited after 3 to 7 s. One request waited for 3.3 s, and an open stream lost nothing. SIGTERM to its exit gave the client's warning |
| Data directories that 0.1.0, 0.2.0 and 0.3.0 had written, each with nine daemons | Identities, the guards and their order were kept, and each quota continued from its count |
| 115 variants of the four sample files and a network file, as other editors and keyboards write them | Each gave the same settings, an intended change, or an error with its cause |

## The package under systemd

The units had never run. This was Debian 12 with Linux 6.1 in an emulated machine, with an authority, an exit, a client and an endpoint as packaged units.

| Step | Result |
|---|---|
| `apt install`, `systemd-analyze verify`, lintian | No error. lintian has three warnings: `systemctl` in `prerm`, `chown` by `find` in `postinst`, and the changelog's format |
| The four guides' commands | Worked as printed. systemd gave the key that root had created to the unit's user |
| ssh under `finchway run` as an ordinary user, to a server and to a private endpoint; `sudo finchway serve` | Worked |
| The window helper | systemd started it on demand, and again 3 s after a SIGKILL the exit was using it |
| `finchway upgrade` of the exit and the endpoint, and a reinstallation of the package, each under an ssh session through the exit | Both processes kept their IDs, and the sessions echoed all 150 and 120 lines |
| A purge | Stopped and disabled the units, removed the helper's socket, and kept the keys |

**One stumble.** In a network on private addresses, `finchway client --network` never becomes ready. It warns of the authority's address, but `status` says that no majority lists a relay, because the client ignores relays with private addresses.
The network guide and the troubleshooting page now say that such a client needs a configuration file with `testing_network`.

Not run: `cargo install`, and `scripts/test` as a whole.

## Before 0.4.0

Another model followed the first steps on loopback, once with `e66f9a94` and once with the release: `testnet up`, `client --network`, a public and a private service, and a relay with a reload and an upgrade. Every command worked. The package was not installed again.

Three steps were missing from the guides: how to get a test network's network file, how to start a relay without the package, and that a client without a file needs no `--config` for `serve`.
A comparison with the code also found two outdated statements: a test of name servers that had been deleted, and a limit after a route change that had been fixed.
