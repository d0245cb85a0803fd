# Baseline

Commit `a843b42` is the first that does the whole job: a client, three relay processes, an authority,
all four layers of the write path, and a harness that checks every byte. Later versions are measured
against it.

```sh
git checkout a843b42 && cargo build --release
target/release/finchway testnet run scenarios/saturated-path.toml --seed 1 --output-directory out
```

One run per 4-vCPU virtual machine, Linux 7.3, cubic, no relay told its rate. The link is 50 Mbit/s and
the idle round trip 67.3 ms at p50.

| Scenario | Scheduler, seed | Added p50 / p99, ms | Bulk, Mbit/s | Longest gap, ms |
|---|---|---|---|---|
| `saturated-path` | paced, 1 | 3.7 / 10.7 | 41.0 | 94 |
| | paced, 2 (noisy) | 3.3 / 9.0 | 33.6 | 122 |
| | paced, 3 (noisy) | 4.3 / 16.2 | 36.9 | 103 |
| | kist, 1 | 475 / 955 | 42.6 | 461 |
| | fifo, 1 | 648 / 1,041 | 42.5 | 547 |
| `saturated-path-200` | paced, 1 | 3.8 / 221 | 41.1 | 354 |
| | paced, 2 | 2.9 / 11.2 | 41.0 | 366 |
| | paced, 3 | 2.6 / 15.5 | 38.1 | 488 |
| | kist, 1 | 666 / 1,113 | 42.0 | |
| | fifo, 1 | 1,207 / 1,615 | 42.5 | |

"Noisy" runs failed the harness's own check: the delay line ran more than 4 ms late at p99.

## What it showed

The design works at first contact, and it is fragile.

- **Scheduling noise costs goodput.** On two cores that compilers were also using (delay line 5 to 9 ms
  late at p99), three runs gave 19.8 to 23.6 Mbit/s with 40 downloads and 17.1 to 28.4 with 200, and an
  added p99 of 24 to 109 ms. `kist` kept 41.7 Mbit/s on equally busy cores. The estimator took every
  late acknowledgement for a queue; see [uplink-estimator.md](uplink-estimator.md).
- **A typing session did not survive 1,000 downloads**: its median round trip was 15 s. See
  [priority.md](priority.md).
