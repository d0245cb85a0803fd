# A CPU quota as a bottleneck

**Problem.** A worker that fills its core keeps chat fast, because it reads everything between two rounds of 256 KiB of bulk. A cgroup's
quota defeats that. Bulk uses the quota up early in each period of 100 ms, and the kernel then stops the process for the rest.
Two tests of 0.3.0 showed it:

- A middle with 0.05 core added 118 to 139 ms to chat's p99.
- One download from an endpoint with 5% of a core kept `event_loop_lag` above 25 ms. Each new stream of another client waited 30 s and failed, 20 of 20.

**Decision.** Each worker charges the CPU time of the whole process to a token bucket, which fills at 85% of the quota. Bulk waits while the bucket
has a debt. Low-rate cells and the floor do not. Admission needed no change: without the pauses, there is no lag.

## Options

| Option | Verdict |
|---|---|
| Admit a few circuits a second whatever the lag | Ends the lockout, but not the delay. Not built |
| Infer the quota from the pauses, as the rate controller infers a line from its queue | It would also cover a quota that is shared or hidden. But a busy host pauses a process too, whatever that does, and each such pause would lower the limit again. Not built |
| **Read `cpu.max` or `cpu.cfs_quota_us` every 2 s** | No false positive, no probing, and without a quota no system call in the loop |

The workers share no state for this. All read the same process clock, so their buckets agree.

## Figures

`cpu-quota.toml` at 0.1 core, single runs. The host was overloaded: three relays without bulk took 0.04 core each, and most runs missed an `emulation`
target. So only the large differences count.

| Variant | Excess p99, ms | Mbit/s | Refusals later than P5 allows |
|---|--:|--:|---|
| No budget | 266, 198 | 55, 47 | in both runs |
| 70% of the quota | 64, 43 | 3, 6 | none |
| 85% | 56, 30, 51 | 11, 10, 19 | none |
| 85%, and at most one wake-up per 5 ms while in debt | 23 | 24 | none |
| The same with a bucket of 15% of the period, not 5% | 34 | 27 | none |
| The same with 10 ms | 78 | 28 | none |

**The first version lost four fifths of the goodput.** We had expected 15%. The pauses had been batching the work: after each one, a single wake-up found
everything ready. A paced worker instead woke for every event, and a wake-up costs more than the cells that it moves. Sleeping while in debt
restores a part of that. We kept 5 ms, and a bucket of 10% of the period, which with the rate stays below the quota.

At 0.05 core, chat and timers alone used the budget on that host, and downloads got only the floor. That keeps P4, with gaps under 0.5 s. The old relay moved 30 to 38 Mbit/s
there, and added 200 to 290 ms. The promises rank above speed, so we accept that.

**The lockout.** With the budget, an endpoint with 5% of a core and one download answered 10 of 10 opens within 0.1 s. So did a sole exit with four downloads.

On an idle machine, the final form gave an excess p99 of 19 ms and 38 Mbit/s in `cpu-quota.toml`, on 0.085 core, and passed every check (one run).
