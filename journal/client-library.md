# The client as a library

## The problem

`Client` always bound a SOCKS port, and its only way in was a socket with a parsed proxy request. A program that embedded it needed three Finchway crates, a SOCKS client and 31 lines,
opened a port that every local user could use, and linked mimalloc, which the transport called. The pool's isolation key was the proxy's `Credentials` enum.
The checks that keep `.onion` and `.finch` names from exits were partly in the proxy, so each planned front end (a transparent proxy, a control port, datagrams) would have had to repeat them.

## The streams that the API offers

| Option | Verdict |
|---|---|
| Only `connect`, with the proxy copying between two streams | Not built. Every byte would pass through a Tokio task, and the copy would have to repeat the data path's rules for resets, half-closes and paused readers. The plain HTTP proxy does that, and its repairs fill a dozen bug files |
| Only a hand-over of sockets | Not built. A library's user has no socket, and a loopback pair needs a listener |
| **Both: `connect` and `connect_socket`** | Chosen. They share admission, routing and error reports, and the proxy's bytes take the same path as before |

`connect_socket` always returns a stream, even for a rejected request, whose `abort` gives the socket back. The proxy had two paths to a failure reply, and now has one.

The plain HTTP proxy keeps its loopback connection, because it reads that socket's TCP state to learn what has been acknowledged.

## Smaller choices

- **An isolation token is a sequence of labels,** compared exactly. A hash would be shorter but could collide, and an integer would need a table of credentials with its own expiry.
  Each proxy derives its tokens from a random one, so two listeners never share a circuit.
- **Private endpoints are hidden by default** in the library too, so a new front end that forgets the option leaks nothing.
- **Events use a bounded broadcast channel.** A slow subscriber loses events and is told so; it can neither delay a stream nor grow a queue.
- **The allocator is a process-wide hook,** not a field of the data path's settings, because the allocator is process-wide too. Without it, a worker frees its buffers and leaves the pages to the program's allocator.
- **A shutdown no longer stops the core's tasks;** its last handle does. Stopping them first would turn the result of a stream that had just completed into a reset, before the proxy had read it.

## What the library exposed

The proxy never dropped a stream's task before its end, and the pool relied on that: it learned of an end only from that task. A caller of `connect` can cancel at any time, for example with a timeout.
Dropping the task now reports the end. `cancelled_connect_leaves_no_stream` fails without that.

## One dependency and one call

A program still needed its own parser for the network file, which lived in the binary, and three crates for the types in the API. The parser moved to `finchway-config`, whose `clap` became optional, and the library re-exports those types.

- **`bootstrap` takes a data directory,** unlike the one-argument call that users had suggested. A default would be either temporary, and draw new guards at each start, or shared, and locked by the first program.
- **It has a timeout,** and its error carries the client's `problem`. `wait_until_ready` alone waits forever with a wrong network file.
- **A network whose authorities are all on loopback counts as a testing network.** No other network can work there, and a key in the file would be rejected by earlier releases.
- **`serve` still connects streams to a local address.** Handing them to the caller needs a far end without a socket, which was not built.

`scripts/check-library` builds the example as a foreign crate against a git URL, runs it, and checks with `strace` that it never calls `listen`.
That build takes four core-minutes, so CI runs the script with the example that the workspace has already built.

## Checks

The proxy's end-to-end tests pass unchanged. `library.rs` runs a client in the test's process against real relays: a 16 MiB echo across the loss of a middle with its exact events, typed errors, isolation, lookups and shutdown.
We did not time the change; no byte of a proxied stream takes another path.
