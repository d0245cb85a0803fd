# Threads and system calls for links

Both alternatives are in commit `651f319`, selected by `FINCHWAY_LINK_IO`, and `0c0a246` removes them.
Ranges cover three runs on 32 AMD EPYC vCPUs. CPU includes the emulated network.

## One scheduler with I/O threads, or sharded schedulers

One scheduler thread has an exact priority order. In our build it kept the queues, credit and onion
layers, and three I/O threads owned the sockets and TLS. Sharded workers each do everything for their
own links, and three of four cells cross between workers.

| Four threads | Downloads | Gbit/s | Cores | Gbit per CPU-second | Loaded p99, ms | Jain index |
|---|---|---|---|---|---|---|
| Sharded | 2,000 | 8.0-9.3 | 4.0 | 2.0-2.3 | 15-18 | 0.98-1.00 |
| One scheduler | 2,000 | 6.3-6.8 | 3.4-3.5 | 1.8-2.0 | 15-19 | 1.00 |
| Sharded | 200 | 9.7-10.8 | 4.0 | 2.4-2.7 | 11-14 | 0.94-0.98 |
| One scheduler (24 vCPUs) | 200 | 7.1-7.7 | 3.5-3.6 | 2.0-2.1 | 14-17 | 1.00 |

**We chose shards.** They carry a third more and can use all their cores. One scheduler is fairer, but
it adds a queue behind the priority order. Our first build left that queue unbounded: RSS reached
890 MiB and low-rate exchanges did not finish. The write gate also needs `TCP_INFO` from just after a
write, which it cannot have while the write waits for another thread.

Four workers carry more than four times one worker's 1.5 Gbit/s, because the low-rate traffic is a
fixed cost and writes grow with the rate.

### One order across shards

Low-rate flows need no coordination, since every worker may overdraw the shared pacer for them. For
bulk, a worker publishes its virtual time while it waits for the pacer, and one that is more than a
round ahead of a waiting worker yields (`finchway-scheduler/src/shards.rs`). A worker that is short of
CPU is not waiting, so it does not slow the others; that is why the index falls to 0.94 above. Each
worker's quantum comes from its share of the rate, or a round would grow with the number of workers.

With 3,000 links spread evenly over two workers at 1 Gbit/s, the index is 1.00 with and without this.
The run with it took 1.9 cores and the run without 1.5, on a machine that was otherwise 15% faster.
It matters when workers have unequal numbers of flows: with one link on each of four workers and 60
downloads spread unevenly over them at 100 Mbit/s, the index is 1.00 and the link 99% used (one run).

### The default is one worker

One worker carries that same load on 1.04 cores, and most relays have a tenth of it. Links cannot move
between workers, so starting more workers under load would help only new links.

## epoll or io_uring

Our io_uring build used multishot receives into provided buffers, batched sends, `DEFER_TASKRUN`, and
one system call per loop iteration.

| | epoll | io_uring |
|---|---|---|
| `busy-workers-1`: Gbit/s on one core | 1.48-1.54 | 1.63-1.84 |
| `busy-middle`: cores | 1.04 | 0.98-0.99 |
| `busy-middle`: uplink used | 95-96% | 94-95% |
| `busy-middle`: loaded p50 / p99, ms | 44.3-44.4 / 62-63 | 45.7-46.4 / 64-68 |
| `busy-middle`: peak RSS, MiB | 237-241 | 273-282 |

**We chose epoll.** io_uring is 10-19% faster without delay and 4% cheaper per byte on the realistic
load, where the time goes to the TCP stack and not to entering the kernel. Against that, it added
1-2 ms at the median, because a write leaves at the end of its iteration and the gate's probes see the
socket too early. It also needs `unsafe`, and hosts and containers often disable it, so epoll would
have to stay as a second path.
