# Keeping the harness out of the packaged daemon

## The problem

The daemon that volunteers install linked the test harness: 16,000 lines, with calls that create namespaces and mounts. `finchway demo` and `finchway testnet` have to keep working,
from the package and from source, and the README's first command is `cargo run --release -- demo`.

## Options

| Option | Outcome |
|---|---|
| Two binaries in every build, of which `finchway` executes the other | Not built. `cargo run` builds only one, so the README's command would fail in a fresh clone, or run a stale harness. Every edit would link twice. People also copy the one file to the machines of a large run |
| The same, and `finchway` runs Cargo if the other is absent | Not built. A daemon would contain a search for a compiler |
| The same, with the harness as Cargo's `default-run` | Not built. It fixes `cargo run`, but not the other two |
| **A default feature that links the harness. The package has one build without it, and one with it** | Chosen |

Without the feature, the two commands execute `finchway-testnet` from the program's own directory, or name that path in their error. That program starts its daemons from its own file,
as before; `--binary /usr/bin/finchway` measures the packaged daemon instead. The variable that ends a test node with its parent, and the process with many clients, exist only with the feature.

The stripped daemon has 17.7 MB instead of 23.1, and imports none of `unshare`, `setns` and `mount`.

The price is that `cargo install` links the harness unless it is given `--no-default-features`, and that the package holds the daemon's code twice. `.ci/run` checks that the build without the feature compiles, and that
neither it nor the client library depends on the harness.
