# Emulating the network

The number that matters is a difference of two p99s, with a target of 15 ms. A harness that adds a few
milliseconds, or that gives the sender feedback that no modem gives, would decide the result by
itself. It also has to run without root, because the same code is the demo.

Figures are from a shared 32-vCPU AMD EPYC guest and from 4-vCPU guests of the same kind (Linux 7.3).

## Isolation

| Option | Why not, or why |
|---|---|
| `ip netns add` | Needs root. Names collide between runs, and a killed run leaves namespaces and daemons |
| Re-execute as process 1 of new user, PID, mount and network namespaces | Chosen. Namespaces are anonymous descriptors, and the kernel does the cleanup: after SIGKILL of the command, all 10 processes that we counted were gone within a second |

One process holds every namespace and moves a thread into one to create a socket or a child. So one
load generator serves all hosts with one clock.

A namespace other than the initial one may set `tcp_congestion_control` only to an algorithm in the
machine's allowed list, which here lacked cubic. The `congctl` attribute of our own routes selects
any loaded algorithm and touches nothing outside the sandbox.

## The delay line

This kernel has no netem. The plan was a TUN device, but `/dev/net/tun` had mode 0600, which would have
limited the demo to root. A packet socket on a veth pair needs no device file, and it has kernel
receive timestamps. The thread therefore sleeps until the next frame is due instead of waking for
each arrival, and its reported lateness includes the time before it read the frame. We did not
build the TUN variant.

The bare path, 65 ms of configured delay plus serialization, measures 66.1-66.9 ms at the median on a
quiet machine, with a p99 about 1 ms higher.

### Why it ran late

In our first full series, 60 of 216 runs were invalid, and 54 of Tor's 116. We blamed noisy guests and
planned `sendmmsg` and ring buffers. A profile of `typing-burst` showed something else: six vCPUs were
81% idle, while the one delay thread was saturated for 150 ms when 100 downloads started. The thread
count followed the number of hosts, which says nothing about bursts.

| Share of the thread's time | Work |
|--:|---|
| 73% | The softirq that `send` runs: two routers and the receiver's TCP input. Waking the receiver alone is 24% |
| 12% | The rest of `send` |
| 9% | `recvmsg` |

A batch still runs that softirq once per frame, so batching could have saved only a part of the last
two rows. We did not build it. Instead (5a14d31) every network gets one thread for two CPUs, up to
four, and the socket reads from and writes to the core's ends of the access links. An interface whose
frames are to be delayed gets a wrong MAC address, so the IP stack ignores them. That removed two of four
route lookups and all policy rules. We measured the two changes only together.

| Lateness p99, ms, single runs | vCPUs | Before | After |
|---|--:|--:|--:|
| `typing-burst` | 6 | 15.4 | 0.6, 1.4, 2.2 |
| `typing-burst` | 4 | 6.8 | 0.7 |
| Tor, `saturated-path-200`, bbr | 6 | 36.7 | 0.4 |

The added p99 of the first row fell from 44 ms to 20-28 with the same daemon, and Tor's longest pause
in the last row from 4.0 s to 0.27 s. On three vCPUs, four of ten Tor runs were still invalid.

### Hundreds of clients

`cross-traffic-300` then gave valid runs in which cells waited 1.2-1.4 s, always in the first seconds of
the warm-up. We first blamed the estimator's initial rate. Its trace showed 50-150 ms of delay on every
socket while the FIFO was empty: 304 client processes had woken at once and were competing with the
delay line for the CPUs, in a phase whose lateness is not checked. The relays cut their rate to
2-5 Mbit/s, and the Jain index of the downloads was as low as 0.72.

Raising the delay line's priority needs a privilege, but lowering the clients' does not. A fixed
`nice 19` would let any other load starve the few clients of a small test, so the value grows with the
size of the group (d611606). In the next three runs, whose estimator was also slightly newer, the longest
wait was 0.53-0.57 s and the Jain index 0.99 or more.

The clients of that scenario draw their guards at random, so a relay has about 240 loaded links.
`cross-traffic-300-pinned` loads all 300, with 30 clients in a process. Tor cannot run that one.

## Mistakes in the harness

Each of these first looked like a result.

| Symptom | Cause | Fix |
|---|---|---|
| After a rate decrease, Tor stalled for 13 s in seven of eight runs, exactly until the rate came back | The bucket of tbf shrank with the rate, and tbf never dequeues a segment larger than its bucket. Finchway's FIFO was empty at that moment, so its first runs passed | The bucket never shrinks (6b10054). We repeated those runs |
| 900 starting clients could not reach the authority | The first drop on the packet socket killed the delay line's thread with a kernel fault in `SO_RXQ_OVFL` | Drops come from `PACKET_STATISTICS` (b282cfa) |
| Four of 136 Tor networks never started | Nodes found no usable guard or middle, probably for lack of the Stable flag | The authority guarantees the flags, and only clients must build a circuit (4590971) |
| An idle page load through Tor took 20 s, so its added p99 was negative | The last idle fetch was still running when the downloads started | Only exchanges that finish within the idle phase count as idle |
| One download reached 35-63% of plain TCP on lossless paths | The reference flow ran at the same time, and the two overloaded the delay line (4.6-14.8 ms late) | The reference runs first |

**A wrong guess.** Tuned Tor moved 34.6 and 34.8 Mbit/s in our first two runs, against 41.5 in the
design prototype. We blamed `gso_max_segs 1` on the hosts, which also disables TCP's segment sizing,
and moved segmentation to the router (b506e8c). The next two runs gave 17.5 and 40.2. The change
stayed, because real hosts behave that way, but the variance is tuned Tor's own: see
[comparing-with-tor.md](comparing-with-tor.md).

## Noise

The design prototype kept vCPUs awake with a `SCHED_IDLE` busy loop. On the 4-vCPU guests that made
things worse: the delay line's p99 lateness was 9.6 ms with the loops and 1.1 ms without (one run
each, on two guests), probably because the host limits each guest's CPU time. So the harness does not
try to remove noise. It measures it, and fails a run above 4 ms.

The bound matters. In three runs of the baseline on saturated-path, goodput was 41.0 Mbit/s at 1.1 ms
of lateness, 36.9 at 4.3 ms and 33.6 at 5.1 ms: an estimator that watches delay takes a late delay
line for a queue.

## Load

- **Payload.** Every stream is a window into one pseudorandom table of prime length, 262,139 bytes.
  Sending needs no generation and checking is a `memcmp`. An error in an offset goes unnoticed only
  if it is a multiple of that prime.
- **Schedule.** All exchanges are registered as failed before the flow starts, and completed later.
  A broken stream cannot shrink the sample. This is how the first run of typing-churn showed an
  infinite median instead of a good percentile over the few exchanges that finished.
- **Bare path.** It has its own phase. Beside the idle phase it would double the idle load, raise the
  idle p99 and so flatter the added latency.
