# Servers missed their resets if their connections shared a source port

**Found** as the remainder of [F42](f42-reset-dropped-by-cut.md). Its reproduction showed a second cause, on every kernel.

**Reproduction.** An exit with two source ports had streams to eight server ports. The applications reset them while the servers dropped every packet for 2.5 s.

| Servers that learned of the reset, of 8 | Before | After |
|---|--:|--:|
| Linux 6.1.197 and 7.3 | 1 | 8 |
| Without `IP_LOCAL_PORT_RANGE`, beside a stream that stays open | 0 | 8 |

Linux 6.1.197 passed the second row unchanged, so it seems to have a backport of that option. A preloaded library made `setsockopt` refuse it.

**Cause.** The first check bound the port for itself, and `connect` skips a bound port. During a cut it held it for longer than the others' one second of attempts. Older kernels had no way to share a port at all.

**Fix.** A check prefers `IP_LOCAL_PORT_RANGE`, which binds nothing. Otherwise it binds with `SO_REUSEADDR`, which all outgoing sockets now have.
F42 had rejected that, because `connect` then skips the port until its last connection has closed. So only the ports of the parity that `connect` prefers are shared, and the other half always remains.

**Not built.** `connect` with `AF_UNSPEC` resets and keeps the socket, but releases its port. A probe before the reset only shortens the window.

**Tests.** `a_check_shares_its_port_with_another_that_waits_for_its_server` and `a_kernel_without_port_ranges_shares_the_port_too`. Both fail without the fix.

**Cost and rest.** A kernel without the option can lose the use of up to half of its source ports while as many connections last. There, no unprivileged check is possible on a port that another program shares:
`a_kernel_without_port_ranges_shares_the_port_with_another_program` is expected to fail.

## Attempts at the rest

- **Sharing the port afterwards.** `SO_REUSEPORT`, `SO_BINDTODEVICE` and `IP_FREEBIND`, each with the exact and the wildcard address, all gave `EADDRINUSE` against another program's plain connection. Raw sockets and `TCP_REPAIR` need capabilities.
- **Keeping other programs off the port**, by binding each stream's port before `connect`. That would work only until half of the range is bound, and it harms the host: with 13,815 such ports, an ordinary `connect` took 649 µs of CPU time instead of 34. It was not built.

So no complete fix is possible without privileges. Such a server is in the same state as over plain TCP after a lost RST, and learns of the reset when it next sends.
