# Running any program

## The problem

Finchway worked only for a program with proxy settings. Under torsocks, Go and static programs connected directly. The ssh recipe had 13 lines, repeated each host, and connected directly to a forgotten one.
A trial with a namespace, tun2proxy and two socat processes worked, but needed three other programs, and a Unix socket in its path cannot carry a reset.

## How a connection leaves the namespace

| Option | Verdict |
|---|---|
| A TUN device and a TCP stack in user space | Not built. Every packet would be copied, and that stack would have to repeat the kernel's rules for resets and keepalive |
| Intercepting `connect` with seccomp | Not built. It needs a case for each way to connect, and fails open for a forgotten one |
| `tproxy`, and copying bytes to the SOCKS port | Not built. A copy turns the death of either process into an end of file, and SOCKS costs a round trip |
| **`tproxy`, and passing the accepted descriptor** | Chosen. The client's worker reads the program's socket as it reads a SOCKS one |

The listener has a linger time of zero, which accepted sockets inherit. So a descriptor that is dropped anywhere, also in the queue of a killed client, is a reset.

**Netlink instead of `ip` and `nft`.** On a busy host, one call of `nft` in a new namespace took 232 ms and one of `ip` 58 ms (one run each). The whole command now takes 13 ms.
The maintained Rust libraries for nftables are under the GPL or link a C library, so the five rules are encoded by hand.

**An abstract socket, named after the data directory's inode.** A socket in that directory would be closed to the users of a packaged client, who would need root.
The abstract one has the audience of the SOCKS port, needs no inode on a full disk, and does not exist inside the namespace. Anybody can bind such a name, so the command checks the peer's user.
Only one thread enters the network namespace; the main thread can therefore reach a restarted client.

## The host's Unix sockets

The first design mounted empty file systems on `/run` and `/tmp`. That has two faults: `curl -o /tmp/file` would succeed and lose its file, and an ssh master's socket in `~/.ssh` would carry the session directly.

| Option | Verdict |
|---|---|
| An overlay on `/tmp`, through which no socket connects | Not built. Writes reach the host only if its `/tmp` is the upper layer, which needs a writable directory beside it on the same mount |
| Landlock | Not built. The kernels of current distributions cannot restrict connections to socket files |
| **Empty `/run`, and `/dev/null` over each socket in `/proc/net/unix`** | Chosen. It covers every directory, and shares all files |

The cost is a window: the list is read again twice a second, and a newer socket is reachable until then.
ssh binds a temporary name and then renames it, so the list has a path that no longer exists; the name without its extension is covered instead.

## Departures from the first design

- **Root gets no user namespace.** apt changes to the user `_apt`, which a namespace with one mapped user forbids.
- **Only inherited sockets are closed,** not all descriptors, so that `<(...)` works.
- **The source address is not 127.0.0.1.** With only loopback addresses, glibc's `AI_ADDRCONFIG` hides the answers for a requested family.
- **ssh's included files are replaced by copies.** In a user namespace they belong to `nobody`, and ssh rejects that. Under a plain `unshare`, ssh exits with `Bad owner or permissions`.
- **The IPC and UTS namespaces are shared.** Neither leads to a network, and X11 needs both.
- **The seccomp filter allows other architectures.** The library's default would kill 32-bit programs.

## A program that does not wait

A program can connect, write and exit before its connection is accepted. The command therefore empties the listeners' queues after the exit, and waits up to 5 s for pending opens, to print their failures.
The data path resets a stream whose application leaves before the proxy's reply. There is no such reply here, so an empty one counts as already given.

## What a review found

- **The kernel removes a bind mount when the host replaces the file under it,** as NetworkManager does with `resolv.conf`. Lookups then failed for good, or carried the host's search domain to the exit. The mount is now restored twice a second, and `LOCALDOMAIN` covers the gap for glibc.
- A process left behind waited for TCP's timeout, because the policy dropped its SYN. A rule now resets it. Accepting it would have delivered it to any wildcard listener of the program on that port.
- A paused client with about 280 waiting connections stopped the forwarding of signals, which shared a loop with the handovers. They now run side by side.

## Figures

A debug build on two cores of a host with a load average above 50, with three relays and an endpoint on those cores.

| | Result |
|---|---|
| `finchway run -- true`, 30 runs | Median 13 ms, worst 24 ms; as root 12 and 16 ms |
| 300 MiB, alternately by SOCKS and `run`, in Mbit/s | 1,312 and 1,794; 1,184 and 1,093; 1,204 and 993; 1,322 and 1,435. The medians' ratio is 1.01, and the noise is the host's |
| The same, in a later batch | 813 and 610; 592 and 505; 439 and 553; 781 and 767. The ratio is 0.85 |
| The same, 12 pairs | Medians 1,325 and 1,255 Mbit/s, a ratio of 0.95. Single pairs range from 0.80 to 1.42 |
| Lookup, connect and first echo on an open circuit whose round trip is 82 to 83 ms, 7 runs | 86 to 87 ms. With a circuit still to be extended to the endpoint, 264 ms |
| tcpdump on the host's default route, during `apt-get update` and Chromium | No packet. A first capture had 42, which were the test exit's own lookups of Chromium's names |

A half-close still waits for the open's confirmation, so a server that answers only at the end of its input takes two round trips.

Beside a Chromium outside with the same profile, one inside loaded its page through Finchway. It took the other's lock for stale, though, and opened the same databases. Another host name would make it refuse, but would break X11's authorization.

Chromium reports `navigator.onLine` as false, since it ignores the loopback interface. A second interface would need the `dummy` or `veth` module; that was not tried.
