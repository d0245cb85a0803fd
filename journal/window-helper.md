# The privilege that withdraws a window

**Problem.** In a surge an exit must take back windows that it has advertised ([servers' windows](server-windows.md)). Only `TCP_REPAIR_WINDOW` does that, and it needs `CAP_NET_ADMIN`,
which also rewrites the host's routes and firewall. An exit parses input from everybody, so the package should not give it that.

## What a prototype had found

| Observation, in a prototype | Consequence |
|---|---|
| 250 used streams that wake together at 10 Mbit/s had their last first byte after 7.9 and 8.3 s, and after 0.78 to 0.81 s with withdrawal | Worth a privilege, and on by default |
| `SO_RESERVE_MEM` needs no privilege but only widens: 7.5 and 8.3 s | No substitute |
| Another process can do the call on a passed descriptor | A helper is possible |
| In repair mode `recv` fails with `EPERM`, a peek and `send` with `EINVAL`, and `close` sends nothing. Only a privileged process can end the mode | The exit must not touch the socket meanwhile, and a dead helper needs a successor |
| A helper that kept its copy for 1 s delayed the exit's reset by as long | It closes the copy before it answers |
| Ending the mode clears `SO_REUSEADDR` | The exit restores it |

## Options

| Choice | Taken | Rejected on paper, and why |
|---|---|---|
| Who waits | One thread per exit, with blocking calls | The worker: a paused helper would stop every circuit. A state machine in the worker's `epoll`: more states, and a stream can change workers within a call |
| Where the socket is blocked | In a wrapper that answers `WouldBlock`, and re-arms the socket afterwards | A state in the engine, with an effect and a command: every present and future read would have to test it |
| Calls in flight | One | A pipeline on one connection: a paused helper would hold every socket in its queue, and nobody can take a descriptor back out of another process's queue |
| Connection | One per call, and the helper speaks first | A lasting one: a helper that is paused between calls, which is nearly always where a pause hits, would still get one socket |
| Recovery | The same operation with an unlimited window, repeated until `getsockopt(TCP_REPAIR)`, which needs no privilege, is 0 | A second operation, or a list of sockets that survives the helper |
| A socket whose helper is paused | Waits without a timeout | Giving up: the helper could start repair mode at any later time. A reset would be swallowed by the mode |
| Start | Socket activation, pulled in by the relay's unit | A plain service: every guard and middle would run an idle privileged process |
| Path of the socket | Fixed | A key: nobody needs two helpers, and tests can mount their own `/run` |
| An exit that has the capability | Makes the call on the same thread | A synchronous call in the worker: scenarios would then not run the path that the package runs |

**A trap in the wrapper.** The engine takes `WouldBlock` from a failed socket for the end of its input. A reset that arrived during a call would thus have dropped the reply before it.
We found that by reading. The wrapper reports a lent socket as connected, and the re-arm delivers the error afterwards.

**The unit.** `CAP_NET_ADMIN` is checked against the passed socket's namespace, so the helper can have `PrivateNetwork`, no address family and no `ioctl`. `systemd-analyze security` rates it 1.1.
No test has run it under systemd. Under `strace`, the only call that the unit's filter denies was `ioctl`, and the helper worked with `EPERM` injected there.

**Cost.** A call from a Python client took 40, 134 and 135 µs in the median of three runs of 2,000, with a p99 of 189 to 382 µs, on a host with a load average of 40. The helper has one thread and 3 MB of private memory.

## Tests

`operation/window_helper.rs` runs the real helper under `strace`, which stops it after each of its four system calls on the socket. The test then continues it, or kills and restarts it.
In all eight cases a pushed reply, both ends of file and a reset in either direction arrive.
Without the repeated call after a kill, four of these tests fail.

**Under load.** An exit without capabilities, with an early build of the new window rules, served 250 used streams that fetch 40 kB together at 10 Mbit/s. One run each, in real time:

| Helper | Calls, with probes | Cut replies | Last first byte |
|---|--:|--:|--:|
| Undisturbed | 301 | 0 | 0.74 s |
| Killed in repair mode at every 40th call, and restarted after 0.1 s (7 kills) | 281 | 0 | 1.8 s |

## What remains

- One stream waits while the helper is paused or dead within its call. systemd restarts a dead one after 100 ms.
- If both processes die while the socket is in repair mode, or an exit with its own capability dies within those microseconds, the server gets no reset. It learns at its next write, as after a lost one.
- A helper that is paused between its read and its write of the window also writes back a stale send window. By reading the kernel, the next ACK or window probe corrects that.
- The exit shares the socket while it is in repair mode, so a compromised exit can use that mode. The threat model says so.
