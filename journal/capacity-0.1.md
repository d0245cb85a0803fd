# Capacity of release 0.1.0

Past runs, with the commands of that release. [Performance](../docs/performance.md) has the current figures.

What one relay carries, and what that costs. For latency across a whole path, see
[performance](performance-0.1.md).

## Sizing

The defaults fit a relay with 1 Gbit/s, 3,000 links and 25,000 circuits, and at an exit 10,000 connections.
Such an exit is at about 65% of `max_queue_memory`, so raise that [limit](../docs/limits.md) for a larger one. Beyond 1 Gbit/s,
set `worker_threads` to one per Gbit/s, but only when the thread `data-path-0` uses a whole core.
An idle relay has 16 MiB of RSS and three threads, plus up to three short-lived ones for directory work.

A daemon uses transparent huge pages while it takes over a quarter of a core and is within 24 MiB of
its peak RSS, except for a second after RSS has grown by 50 MiB/s.

## Figures

```sh
finchway testnet run scenarios/busy-middle.toml --output-directory out
```

Each range covers three runs of `bee00e8` on 8 to 16 of a virtual machine's 32 AMD EPYC vCPUs. Up to three
scenarios ran at once, unless a figure says *alone*. Delay is the round trip of a low-rate exchange,
measured by the peers. It crosses the relay twice, and "added" is loaded minus idle.

CPU is the relay's user plus system time. It includes each sent packet's whole way through the host's
stack and the interface. It excludes the receive softirq, which runs in the emulated sender, so allow
for that on a real host. In scenarios without delay it also includes the emulated routers and the
receiver's TCP input, about a quarter of the total.

### A 1 Gbit/s uplink, 3,000 links, 25,000 circuits

Of the circuits, 2,000 download, 11,500 fetch 1 to 14 kB every 2 to 10 s, and the rest are idle. The
exit has 8,000 low-rate circuits, which fetch more often. Each second 100 circuits are built, and every
ten seconds 1,000 more. Links have an RTT of 20 ms, and the relay is not told its rate.

| | `busy-middle`, alone | `busy-guard` | `busy-exit` | Target for the middle |
|---|---|---|---|---|
| Uplink used | 96-97% | 96-97% | 97% | |
| CPU cores | 0.56-0.60 | 0.61-0.64 | 0.70-0.71 | 0.7 |
| Peak RSS, MiB | 261-277 | 262-272 | 390-394 | 300 |
| Added p50, ms | 1.6-1.9 | 1.9 | 1.2-2.1 | |
| Loaded p99, ms | 58-60 | 56-59 | 58-61 | |
| Added p99, ms | 3.6-7.2 | 3.3-7.3 | 0 | 10 |
| Longest gap of a download, ms | 480-509 | 483-523 | 483-491 | 1,000 |
| `TCP_INFO` reads per second | 4,700-5,100 | 4,200-4,300 | 4,700-4,800 | 30,000 |
| Unsent bytes in the kernel at p99, ms of uplink | 0.2-0.5 | 0.2-1.9 | 0.2-0.3 | 5 |
| Refused circuits | 0 | 0 | 0 | 0 |

While builds and other test networks filled the rest of the machine, `busy-middle` took 0.60-0.72 core at
slightly earlier commits. There and on a [smaller machine](#on-smaller-machines) it **sometimes misses its CPU target**.
On only 8 vCPUs, `busy-exit` usually fails
the check of the delay line's lateness; its runs above had 16.

An exchange takes 41 ms at the idle median, but 52-61 ms at the idle p99, because some wait a link
round trip for a congestion window that TCP has reset. The table excludes the two seconds in which all
2,000 downloads start. At an earlier commit, exchanges then took up to about 270 ms.

| One run of `busy-middle` with | Cores | Added p50, ms | Loaded p99, ms | Longest gap, ms | Kernel p99, ms |
|---|---|---|---|---|---|
| `--congestion-control bbr` | 0.59 | 1.7 | 60 | 512 | 0.1 |
| `--scheduler kist` | 1.06 | 461 | unfinished | 20,000 | 172 |
| `--scheduler fifo` | 0.58 | 1,695 | unfinished | 20,000 | 948 |

`kist` reads `TCP_INFO` 155,000 times a second. The `kist` and `fifo` runs overloaded the delay line, so
their figures are only indications.

### When the CPU is the limit

| Scenario | Cells, Gbit/s | Cores | Added p99, ms | Peak RSS, MiB |
|---|---|---|---|---|
| `busy-workers-1`: the load above, unshaped and without delay | 1.9-2.4 | 1.03 | 5 | 347-356 |
| `busy-workers-4`, alone on 32 vCPUs | 8.9-10.6 | 4.05 | 10-12 | 365-377 |
| `busy-circuits-2500` | 2.3-3.5 | 1.00 | 6-7 | 87-96 |
| `busy-circuits-250000`: the same traffic | 1.8-3.0 | 1.00 | 3-7 | 675-687 |

With 250,000 circuits, each run carried 9-21% less than the run with 2,500 that followed it; in a later pair it carried 5% more. Jain's fairness
index among the downloads on four workers is at least 0.95.

`cpu-bound` sends 120 downloads through real daemons in every position. Gbit of payload per CPU-second:

| | Client | Guard | Middle | Exit | The middle's RSS, MiB |
|---|---|---|---|---|---|
| Finchway | 2.1-2.3 | 2.3-2.8 | 2.8-3.0 | 2.6-2.9 | 55-68 |
| The [baseline](baseline.md), alternating with it | 1.8-2.0 | 2.1-2.3 | 2.5-2.7 | 2.4-2.6 | 34-38 |
| Finchway, one run on another machine | 3.04 | 3.34 | 4.03 | 3.04 | 130 |
| Tor (`--system tor`), one run on the same vCPUs | 0.28 | 0.30 | 0.47 | 0.49 | 135 |

[Limits](../docs/limits.md) has the rate of circuit handshakes.

### Quiet links, failures and churn

| Scenario | Result |
|---|---|
| `busy-quiet`: 7,000 links, 25,000 idle circuits | 0.12-0.14 core, 158-160 MiB. About 5,250 heartbeats a second, which with TCP's acknowledgements take 7 Mbit/s of the uplink, or 1 kbit/s per link |
| `busy-link-failure`: the peers of 10,000 circuits stop at peak load | The last teardown reaches its neighbour after 3.98-4.00 s. The other circuits have an added p99 of 0-7 ms |
| `busy-mass-close`: 20,000 idle circuits close at one instant at peak load | In the 4 s around it, the other circuits have an added p99 of 4-5 ms |
| `busy-churn`: 30 minutes, a new circuit per transfer | RSS stays at 230-257 MiB. 5,000 more downloads raise it to 438, and it is 274 about 5 s after their end. No circuit is refused |

`busy-churn` ran once, on 8 vCPUs of a busy machine. **Its delay line was late** (5.3 ms at p99, where 4 is allowed), so its
0.86 core, 91% of the uplink and added p99 of 19 ms are only indications.

### On smaller machines

Three seeds of each scenario also ran alone on separate guests with 8 vCPUs.

| Scenario | Result |
|---|---|
| `busy-middle` | 0.50, 0.67 and **0.76** core; 266-277 MiB; added p99 1-6 ms |
| `busy-guard` | 0.51-0.61 core; 275-278 MiB; added p99 4-5 ms |
| `busy-exit` | 0.69-0.74 core; 408 MiB; added p99 0-4 ms; no refusal. The delay line was late in two runs |
| `busy-quiet` | 0.11-0.14 core |
| `busy-link-failure` | The last teardown after 4.0 s; added p99 1-7 ms |
| `busy-mass-close` | Added p99 7-8 ms |
| `busy-workers-1` | 2.0-3.0 Gbit/s; added p99 2-4 ms. **One run refused 488 circuits** for `event_loop_lag` |
| `busy-workers-4` | Invalid, as it requires 24 vCPUs. Four workers on two added 81-134 ms at p99 |
| `busy-circuits-2500`, `-25000`, `-250000` | 2.5-3.1, 3.4-4.5 and 1.5-3.9 Gbit/s; added p99 up to 19 ms |
| `cpu-bound` | The middle has 4.3-4.5 Gbit per CPU-second and 91-139 MiB; Tor's has 0.47-0.56 and 120-191 |

### Interfaces

`cargo bench -p finchway --bench interfaces` runs a whole network on loopback.

| | SOCKS | `connect` | Endpoint |
|---|---|---|---|
| 1 GiB download, s | 1.9-2.1 | 1.7-1.9 | 2.0-2.2 |
| 1 GiB upload, s | 2.3-2.6 | 2.2-2.4 | 2.2-2.3 |
| Open, fetch 1 kB and close, p50 in ms | 1.5-2.1 | 7.5-8.6 | 2.1-2.6 |
| The same, 32 at a time, per second | 4,400-6,000 | 710-870 | 5,100-5,200 |

These three runs had 8 vCPUs of a busy machine. Each `connect` starts a process and builds a circuit.

10,000 connections open in 1.1-1.2 s, and fetch 10 kB each in 1.2-1.6 s. The exit's RSS rises to
141-150 MiB, and is 33-41 MiB five seconds after they close.

## Writing a scenario with emulated peers

A `server` node with `peers` holds that many neighbours of the scenario's only relay. Each has its own
TLS link, and the real authority lists those that are not `anonymous`. They apply the relay's onion
layer, follow the credit and acknowledgement rules of the daemons, and check every byte. They do not
upload, retry or resume.

```toml
skip_history = true
phases = { setup = "11 s", bare = "0 s" }   # setup must cover building all circuits
nodes = [
  { name = "authority", kind = "authority" },
  { name = "relay", roles = ["guard", "middle"] },
  { name = "user", kind = "server", peers = { count = 2000, anonymous = true } },
  { name = "peer", kind = "server", peers = { count = 1000, pause_at = "8 s" } },
]
```

| A workload `from` | `to` | uses the relay as |
|---|---|---|
| anonymous peers | listed peers | guard |
| listed peers | listed peers | middle |
| listed peers | a server without peers | exit |

Idle circuits are spread evenly over the links. Of the others, 1% of the links carry 10%. From
`pause_at`, an offset into the loaded phase, the peers neither read nor write. The relay runs alone on a
quarter of the available CPUs, and `report.json` gains a `capacity` object.

If only one node has a delay, the built-in delay line comes before that node's router. The relay's
system calls then do not run the router or its shaper.
