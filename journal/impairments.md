# Emulating what real networks do

## The problem

Scenarios had delay, ordered jitter and independent loss of sent packets, and every stream that woke had never been used. Tests outside the harness then found
failures that no scenario could show: 250 used streams stalled for 8 s, reordering added 97 to 191 ms on a recent kernel, and a CPU quota added 118 to 139 ms
(prototypes' figures).

## Loss and reordering

| Option | Outcome |
|---|---|
| netem where the kernel has it, and the delay line elsewhere | Not built. netem's burst loss counts packets, not time, so a quiet flow's burst would last for seconds, and it cannot hit both directions at once. There would be two implementations |
| **Always the delay line for these keys** | Chosen. A virtual-time run of `impaired-links` took 33 to 35 s with it, and 25 s with netem (one run each, on a busy host) |

Loss toward a node makes every host's packets pass the delay line. It drops them before the node's downlink queue, whereas Wi-Fi drops them after it.

Burst loss is a two-state Markov process in continuous time, with bursts of 20 ms on average. The prototype kept its state in the delay line's queue. With several
threads or machines, each would have drawn its own bursts, and a connection's two directions would not have failed together across machines. The state is now a pure function of the seed, the link and the
time: the process restarts from its stationary distribution every hundred mean burst lengths.

The delay line used to learn each host's impairment by address, and again after each change of address. It now derives them from the scenario by node index, which
also covers hosts on other machines.

`impaired-links`, one run each on the daemon of 0.3.0:

| Case | Linux 6.12: added p99, Mbit/s | Linux 7.3.11 |
|---|---|---|
| None | 8 and 11 ms, 15.6 and 15.2 (two runs) | -4 ms (the idle p99 is 17 ms higher), 15.5 |
| `reordering-server` | 7 and 9 ms, 15.6 and 15.3 | **40 ms, 11.6** |
| `early-packets` | 27 ms, 15.1 | |
| `client-inbound-loss` | 0 ms (the idle p99 is 23 ms higher), 15.6 | |

The prototype lost 60% of its goodput to early packets in six runs of eight. Our one run did not.

## Used streams

A flow can open its stream at its own time within `open_spread`, and make one exchange before it waits for its start. `used-wake` on the daemon of 0.3.0, one run each on 6.12:

| Case | Added p99 | Longest gap |
|---|--:|--:|
| Used, with downloads running while the streams open | 1,294 ms | 8.5 s |
| Used, on an idle exit | 7,671 ms | 12 s, the whole measurement |
| Unused, but opened one by one | 163 ms | 1.2 s |

## CPU quota

| Option | Outcome |
|---|---|
| SIGSTOP and SIGCONT by the process's CPU clock | Not built. It needs no privilege, but a daemon could not read its quota or its throttling, as it can in a container |
| **A cgroup** | Chosen. It needs root or a delegated cgroup, and real time, since computing takes no virtual time |

A middle with 0.05 cores used 0.05, and chat's p99 was 147 ms over its idle median (one run, debug build, busy host). The prototype had 118 to 139.
A run that is killed leaves an empty cgroup behind.

## A progress floor for emulated peers

Peers sent bulk only within the rate that the relay announced, and charged chat's answers to it in full. A daemon serves every flow after 550 ms whatever that rate,
and charges low-rate writes in part. So the gaps of over 1 s in `busy-middle` were the harness's own: in the longest traced ones, the cell had waited at most 130 ms in the relay.
Peers now follow the daemon. In the prototype, that alone lowered the longest gap from 1,017-1,192 ms to 756 (one run), and beside five changes to the relay from 997-1,625 to 537-606.
We did not repeat those runs.
