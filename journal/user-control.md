# A new identity, a list of streams, and relays by name

## The problem

A user could get a new path only by waiting 10 minutes or by a restart, which reset every session. Nothing showed which path a site used. One proxy port could not separate programs that send no credentials.
The eight digits that `status` shows for a relay were rejected in `exits`. A client needed a configuration file even with default settings. These come from a trial by a daily user of Tor; nothing here was timed.

## A new identity

| Option | Verdict |
|---|---|
| Retire every path in the pool, as a change of `exits` does | Not built. It discards the spares, which have carried nothing, so the next request would wait for a build. Hidden services' sessions and descriptor caches would need a second mechanism |
| **A counter that is part of every isolation key** | Chosen. Paths, sessions and descriptors are all keyed by it already. An open stream keeps its key, so its later moves stay apart from the new identity too |

The old paths expire as usual. There is no rate limit, since new proxy credentials have the same cost and none either.

## Streams

The pool and each hidden service's session keep their own streams, the latter in a task of its own. Asking each would need a request and a reply for every session.
Every stream has a `StreamTask`, which sees each attachment and confirmation, so that keeps one record, and the list is a copy of those records. The record holds its circuit weakly, so listing never delays a close.
Destinations stay out of `status`, whose output users paste into reports.

## Several listeners

One `Proxy` for each address was the smallest change. But each would have had its own slots, so together they could exceed the descriptor limit, and each would shut the client down. One proxy now has all listeners, with a random isolation token for each.

## Relays by name

A nickname is anybody's claim, and a key with eight chosen digits takes about 2^32 attempts.

| Option | Verdict |
|---|---|
| Match in every new list, if unique | Rejected. An attacker takes the name while its relay is unlisted, or makes it ambiguous to stop the client |
| Only print the full identity in an error | Safe, but it is not what users asked for |
| **Match once, if unique, and pin the identity in the data directory** | Chosen, like ssh's known hosts. The first use is the only window, and the log shows its result |

A name that looks like the start of an identity never matches a nickname. A start with a new name first downloads the directory and builds nothing, since a circuit built meanwhile could use a guard that the file rules out.
Identities that grant access or trust (`authorities`, `endpoints`, `authorized_clients` and an authority's lists) still need all 64 digits: no directory lists most of them, and a wrong first match would admit an attacker.

## A client without a file

`--network` writes an ordinary configuration file into the state directory, and runs that. Settings in memory would have needed a second way for `status`, `reload`, `serve` and `run` to find the daemon.
A network on loopback gets another data directory, so that a trial does not disturb the guards of a real one.
