# K45: `finchway run` leaked the user's address through the host's Unix sockets

**Found by** three independent model's tests, of the records, of everyday programs and of hostile peers. The threat model had admitted the first part.

**Symptoms.**

1. A program reached a forwarder of the host, such as an ssh master, whose socket was new, renamed or bound by a relative path. The server saw the user's address in 3 of 3.
2. With an empty `WAYLAND_DISPLAY`, all sockets of `XDG_RUNTIME_DIR` stayed reachable.
3. Started inside the data directory or `/run/user/0`, the program read the client's key and reached D-Bus.

**Causes.** The guard allowed by default: twice a second it covered the paths that `/proc/net/unix` listed. The same poll covered the program's own sockets by mistake (K55).
The empty variable named a whole directory, which was allowed by prefix. And a working directory keeps referring to what a later mount covers.

## The fix

The poll is gone. A socket is reachable only if the run has bound it or the user has allowed its inode, and that is decided within each call.
The environment's paths count only if they are sockets. The run enters the data directory again after the mounts, and refuses to start in a hidden part of `/run`, where saved files would be lost.

| Mechanism | Verdict |
|---|---|
| Landlock's `RESOLVE_UNIX` | **The default where it exists** (Linux 7.1). It has exactly these semantics, and covers every call. But any file rule makes the kernel deny `mount`: `unshare -m` failed in a trial, and so would bubblewrap |
| A seccomp notification, after which the kernel executes the call | **For older kernels, and for `--allow-mounts`** |
| A notification, after which the supervisor executes the call | [Later built for `connect`](#the-race-under-the-supervisor). It has no race, but peers would see the supervisor's process and user in `SO_PEERCRED` and `SCM_CREDENTIALS`, and it would have to repeat all of `sendmsg` |
| Denying Unix datagram sockets, to leave `sendmsg` alone | Not built. Programs use such pairs internally |

Seccomp alone would have been less code, but taxes every `sendmsg` and cannot close the race. Landlock alone would not start on any stable distribution.

| Way to a socket | Landlock | Supervisor |
|---|---|---|
| `connect`, `sendto`, `sendmsg`, any message of `sendmmsg` | Denied | Denied |
| The same as 32-bit calls, and `socketcall` | Denied | Denied. x32 gets `ENOSYS` |
| io_uring | Denied | `io_uring_setup` gets `ENOSYS` |
| Links, bind mounts, `/proc/self/cwd`, `/dev/fd` | Denied | Denied: it resolves the path under the caller's root, and compares inodes |
| Another thread changes the address after the check | Denied in 20,000 tries | Denied; see below |

Details of the supervisor that were not obvious:

- It is a process that outlives `finchway run`. Once a filter's listener is closed, every `sendmsg` fails, also on the open streams of a process left behind.
- Its listener is fetched with `pidfd_getfd`. Passing it would be a `sendmsg` that nobody answers.
- A live socket of the host gives `EACCES`, and a stale one `ECONNREFUSED`, as under Landlock. ssh and tmux delete a socket that refuses.
- `UNIX_DIAG_VFS` reports the superblock's device, which differs from that of `stat` on btrfs, so the device comes from `mountinfo`. That was not tested on btrfs, where two subvolumes can also share an inode number.
- A signal that arrives before the supervisor has picked a call up can make it fail with `EINTR`, unless the handler has `SA_RESTART`.

## J44: a new `resolv.conf`

The kernel drops a bind mount when the host replaces the file under it. The poll restored it after up to 0.5 s, during which a resolver could send the host's search domain to an exit.
A directory notification now restores the mount at once. That leaves a short gap, so the effect is denied too: before a query is answered or forwarded, the mount is checked, and every name server of an exposed file is refused for the rest of the run.
The run's own resolver has moved to an address that no host's file names.

A private copy of `/etc` would have had no gap, but root's writes there would fail or be lost. inotify was rejected for its limit of 128 instances per user.

## What an independent model's test of the fix found

| Find | Outcome |
|---|---|
| The supervisor did not start for any real user | Its self-test connected to `/`, for which the kernel checks write permission first. The tests had missed that: `unshare --map-user` keeps root's files. Fixed, and one test now changes its user |
| gpg-agent deleted the host's socket after `EACCES`, which ended the host's agent | The poll's mounts had prevented that by accident. Sockets that exist at the start are now mounted on themselves |
| An allowed directory under `/run` stayed empty if the run had created that path | Fixed by comparing inodes. 0.4.0 had it too |
| A second run of the Chromium recipe no longer reaches the first, and opened the same profile | Runs are now closed to each other. The recipe takes a lock |
| Landlock refuses a move into an allowed directory, since the file would gain a right | Open (`file_can_be_renamed_into_an_allowed_directory`). The kernel compares the rights of any moved file, also one that is no socket. The supervisor passes that test, but selecting it for each allowed directory would bring its two open bugs to every such run |
| Under the supervisor, 1 to 6 of 1,500 connections of a Python program failed with a signal every 10 to 2 ms | Open. The supervisor never sees such a call. A filter cannot exempt TCP, since a path can have the length of an IP address. Executing the call in the supervisor does not help, since the signal comes before the notification is read (`signal_interrupts_no_connect_that_does_not_block`). Only ptrace stops a call without `EINTR`, and it would exclude debuggers and crash handlers |

## Tests and cost

The first five tests of `run_isolation` fail on 0.4.0. They try ten methods, with both mechanisms.

Microseconds per operation, in three alternating runs on two cores of a busy host:

| | 0.4.0 | Landlock | Supervisor |
|---|---|---|---|
| A connection to the run's own Unix socket | 16.7 to 17.9 | 17.0 to 18.9 | 167 to 183 |
| A TCP connection on loopback | 52 to 56 | 50 to 57 | 66 to 70 |
| `sendmsg` and `read` of one byte | 2.7 to 3.4 | 2.6 to 3.5 | 14.3 to 15.6 |
| `finchway run -- true`, in ms | 18 to 34 | 17 to 23 | 20 to 26 |

## The race under the supervisor

A thread that toggled the address's family reached the host's socket within 20,000 calls of `connect`, since the kernel reads the arguments again after the check.

**Fix.** The supervisor executes each `connect` itself, with its own copy of the address, a duplicate of the descriptor, and for a path the file that it has checked. It does so for TCP too, since another thread could also replace the descriptor.
A stream or packet socket takes an address in no other call, so none of the host is reachable any more: that covers D-Bus, nscd, browsers and ssh masters.

- Each call gets a thread, since it may block. That takes the caller's user, groups and capabilities first, or a program that has left root would connect with root's rights.
- A caller's signals do not interrupt the supervisor. So a blocked call looks for them every 20 ms, and then returns `ERESTARTSYS`, as the kernel does. It also keeps `SO_SNDTIMEO`.
- By our reading of the kernel, a program could kill the supervisor and then install a listener of its own, which would get its calls. The filter now refuses that flag. We did not try it.

**Cost**, in microseconds, in three alternating runs on two cores of an overloaded host:

| | Before | After |
|---|---|---|
| A connection to the run's own Unix socket | 170 to 183 | 393 to 412 |
| A TCP connection on loopback | 68 to 70 | 236 to 255 |

`SO_PEERCRED` has the supervisor's process ID. A program's own Landlock rules do not apply to its `connect`. Before Linux 5.19, a restarted `connect` can give `EISCONN`; no such kernel was tested.

**Tests.** The arm `race` of `no_system_call_reaches_a_host_socket_unless_it_is_allowed`, which fails without the fix. `blocked_connect_ends_as_without_a_guard` and `program_that_has_left_root_connects_with_its_own_rights` compare both mechanisms.

## The race of a send

A thread can also change the address of a send after its check. Only a datagram socket uses that address, but the thread can replace a checked stream socket by one, with `dup2`.
We built both ways to execute sends in the supervisor (commit "Execute racy sends in the supervisor"), and ran each attack three times:

| Variant | Changed address | Changed descriptor and address | `sendmsg` of one byte | A peer's `SCM_CREDENTIALS` |
|---|---|---|---|---|
| Check only | Reached 3 of 3 | Reached 3 of 3 | 15 µs | The sender |
| Execute the sends of datagram sockets | Denied | **Reached 3 of 3** | 150 to 190 µs | The sender, on a stream |
| Also execute every send of a process with threads | Denied | Denied | 145 to 170 µs | **The supervisor** |

The times are mostly a thread for each call, and could be lowered. The second variant stops no attacker. The third does, if processes that share descriptors without being threads are handled too.
We removed it because it can repeat the bytes of an honest program's stream. Before Linux 5.19, a signal restarts a call that the supervisor has already executed. Later kernels have the same race with a fast reply,
which was fixed only for 6.18 and backported ("seccomp: Fix a race with WAIT_KILLABLE_RECV if the tracer replies too fast"; not reproduced here). Those are the kernels that need the supervisor, and a backport cannot be detected.

| Not built | Why |
|---|---|
| Also supervise `close` and `dup2` | A signal would then make `close` fail before it has closed |
| Keep datagram sockets at descriptor numbers that the filter knows | An unchecked `SCM_RIGHTS` gives them another |
| Refuse to create Unix datagram sockets | It closes the gap, but breaks the run's own and the allowed ones, which the manual promises |

**Partial fix, since removed.** Each datagram socket that the host lists at the start was already a mount point. The mount now shows a socket of the run that receives nothing, so the kernel itself finds no way to the host's.
It is no shared file, since a program's `chmod` would hit that. The supervisor keeps it open: when it ended with `finchway run`, a process left behind took the host's sockets for stale.
`datagram_whose_address_changes_after_its_check_reaches_no_host_socket` was the expected failure, and now tries both attacks.

That left datagram sockets which the host binds after the start, by a relative path, or in another network namespace.

## Executing each send exactly once

The third variant is back, with both reasons for its removal answered.

| Kernel | Why a signal could repeat an executed send | Now |
|---|---|---|
| 5.19 to 6.17 | The caller's first wait is interruptible. If the answer arrives after a signal has ended that wait, but before the caller runs, the caller discards it | Before each answer, the supervisor asks to add a descriptor at an impossible number. The caller handles that request itself, and its next wait is only killable. This covers `connect` too |
| Before 5.19 | Every wait is interruptible | No send is supervised, and the filter denies the creation of Unix datagram sockets. `socketcall` hides the type, so it creates no socket |

The first row rests on our reading of `seccomp_do_user_notification`. Only Linux 7.3 was run, which has no such race. The second filter has a unit test.

The kernel still executes the send of a process with one thread on any socket but a Unix datagram one, since nothing can replace that descriptor. Chromium's zygote needs that, for its process ID in `SCM_CREDENTIALS`.
Two processes can also share descriptors. The filter reports such a `clone`, and all sends of the run are executed while its caller lives. It denies `clone3`, whose flags it cannot read.

| Not built | Why |
|---|---|
| Deny Unix datagram sockets on every kernel | The least code, and no send would be supervised. But it breaks musl's `if_nametoindex`, and the run's own sockets |
| Execute sends only once the run has created such a socket | A send that was approved before may not have fetched its descriptor yet, and `/proc` cannot prove that it has. glibc creates one for `ioctl` anyway |
| Give the program only datagram sockets that are shut down for writing | `write` and `send` on them are not supervised, and the receiver would not see the sender's address |

Details: a blocked send continues in chunks until a signal or `SO_SNDTIMEO` ends it, as `connect` does. `EPIPE` raises `SIGPIPE` in the caller's thread. A socket's error after a part of the data is returned instead of the count, since the socket reports it only once. At first we did that only for a reset, and an independent model's test saw a timeout turn into an end of file (the case `aborted`).
`SO_ZEROCOPY` is denied, because no completion would be reported. The supervisor's threads are now reused.

**Tests.** `datagram_whose_address_changes_after_its_check_reaches_no_new_host_socket` was the expected failure, and now has three attacks. `send_of_a_process_with_threads_acts_as_without_a_guard` compares both mechanisms, also 8,192 sends under a signal every 0.5 ms.

Cost: in microseconds, in three alternating runs on three cores of an overloaded host. Landlock is unchanged, at 3 to 6 for each send.

| | Before | After |
|---|---|---|
| A connection to the run's own Unix socket | 444 to 479 | 528 to 742 (on one core 465 and 305) |
| A TCP connection on loopback | 265 to 339 | 234 to 286 |
| `sendmsg` on a stream, or `sendto` of UDP, with one thread | 14 to 20 | 26 to 32 |
| The same with threads | 14 to 18 | 150 to 251 (on one core 80 to 91) |
| A datagram to a path | 157 to 167 | 419 to 460 |

Receivers of an executed send see the supervisor's process ID, and a netlink message that names a descriptor fails.

An independent model's test of the executed sends found five more regressions:

| Find | Fix |
|---|---|
| After LeakSanitizer's `clone`, all sends were executed for the rest of the run, so Chromium hung | That lasts only while the cloning process lives, unless it clones twice (the case `shared_table`). `kcmp` with every process would race with their exits |
| A signal shortened a non-blocking send between two chunks, and an edge-triggered program hung | A signal ends only a send that has had to wait |
| An idle thread kept the caller's root, so `umount` failed | It returns to its own root and network namespace |
| Root's `SCM_CREDENTIALS` for another user named root | Only the process ID is replaced for root |
| 100 blocked sends took 43% of a core | The interval between checks for a signal grows to 250 ms |

Only the first has a test of ours.

## A socket that is brought into an allowed directory

We found this while reading for the `EXDEV` of Landlock. The supervisor allowed any socket whose path had an allowed directory as an ancestor. So a hard link, a rename, or a bind mount in the program's own namespace made a host's socket reachable, in 3 of 3 ways.

The supervisor now looks the file up again from its own descriptor of the directory, where the program's mounts do not exist. The directory is also a mount point, so a link or rename into it gives `EXDEV`, as under Landlock.
That `EXDEV` is therefore the price of the check under both mechanisms. Landlock compares rights without regard to the file's type, and its rules cannot change during a run. The supervisor could execute every `rename` and `link` itself, but a signal could then interrupt each of them.

**Test.** `host_socket_cannot_be_brought_into_an_allowed_directory`, which fails without the fix.

Cost: under the supervisor, a rename into or out of an allowed directory now fails too.

## A signal still interrupts `connect` (open)

The kernel returns `ERESTARTSYS` if a signal precedes the supervisor's `SECCOMP_IOCTL_NOTIF_RECV`, and the supervisor learns neither the thread nor the call. Further options, none of them built:

| Option | Why not |
|---|---|
| Let the filter pass addresses of 16 and 28 bytes | Paths of 13 and 25 characters have those lengths too, so that leaks |
| Supervise `getsockopt(SO_ERROR)`, with which runtimes finish an interrupted `connect` | It turns the false success into an error, but can be interrupted itself, also after connects that worked |
| `SECCOMP_RET_TRACE` | It is exact, but every process would have a tracer. Debuggers, crash handlers and sanitizers then fail, and ignored signals interrupt `epoll_wait` |

## A blocked `connect` failed with error 512

**Found by** an independent model's test of the executed `connect`. With two blocked threads and a `SIGCHLD`, the first thread got `ERESTARTSYS` itself. Other threads ignored a signal to the process, and a stop.

**Cause.** We guessed from `/proc/PID/status` which thread the kernel had chosen for a signal. That choice is not in the masks, and the kernel restarts a call only in the chosen thread.

**Fix.** The thread's state shows it. Its wait for the supervisor starts as interruptible (`S`), and turns killable (`D`) only once something has interrupted it. That includes a stop. Run on Linux 7.3 only.

**Test.** The cases `worker_signal` and `worker_child` of `blocked_connect_ends_as_without_a_guard`.
