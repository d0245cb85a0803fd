//! Keeps the process below its cgroup's CPU quota by deferring bulk writes.
//!
//! The kernel stops a process that has used its quota until the period ends, usually for tens of
//! milliseconds. That would delay low-rate cells too. See `journal/cpu-quota.md`.

use std::{
    mem,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use finchway_scheduler::TokenBucket;
use rustix::time::{ClockId, clock_gettime};

use crate::cgroup::{list_cgroup_directories, read_numbers};

/// An operator can change the quota of a running process.
const REREAD_INTERVAL: Duration = Duration::from_secs(2);

/// The fraction of the quota up to which bulk is written. The rest is for bursts of other work.
const USABLE_FRACTION: f64 = 0.85;

/// Unused CPU time accumulates for this fraction of the period, which covers [`MAX_SLEEP`].
const DEPTH_FRACTION: f64 = 0.1;

/// While the budget has a debt, a worker handles events at most this often. A wake-up costs more than
/// the bytes that it moves, so at a small quota frequent ones would leave no time for bulk.
const MAX_SLEEP: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq)]
struct Quota {
    core_count: f64,
    period_seconds: f64,
}

/// Each worker has one, and charges it with the CPU time of the whole process.
pub(crate) struct CpuQuotaMonitor {
    reread_at: Instant,
    /// `None` without a quota.
    budget: Option<CpuBudget>,
}

impl CpuQuotaMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            reread_at: now,
            budget: None,
        }
    }

    /// Returns the earliest time for the event loop's next iteration.
    pub fn poll_wake_time(&mut self, now: Instant) -> Instant {
        self.poll_bulk_time(now).min(now + MAX_SLEEP)
    }

    /// Returns the earliest time for a bulk write.
    pub fn poll_bulk_time(&mut self, now: Instant) -> Instant {
        if now >= self.reread_at {
            self.reread_at = now + REREAD_INTERVAL;
            let quota = read_lowest_quota(&list_cgroup_directories("cpu"));
            if quota != self.budget.as_ref().map(|budget| budget.quota) {
                self.budget = quota.map(|quota| CpuBudget::new(quota, read_cpu_time(), now));
            }
        }
        (self.budget.as_mut()).map_or(now, |budget| budget.charge_cpu_time(read_cpu_time(), now))
    }
}

struct CpuBudget {
    quota: Quota,
    /// A token is one second of CPU time.
    bucket: TokenBucket,
    charged_time: Duration,
}

impl CpuBudget {
    fn new(quota: Quota, cpu_time: Duration, now: Instant) -> Self {
        let rate = USABLE_FRACTION * quota.core_count;
        Self {
            quota,
            bucket: TokenBucket::new(rate, DEPTH_FRACTION * quota.period_seconds * rate, now),
            charged_time: cpu_time,
        }
    }

    /// Takes the process's total `cpu_time`, and returns when the budget will have no debt.
    fn charge_cpu_time(&mut self, cpu_time: Duration, now: Instant) -> Instant {
        let used_time = cpu_time.saturating_sub(mem::replace(&mut self.charged_time, cpu_time));
        self.bucket.charge_tokens(used_time.as_secs_f64(), now);
        // The kernel counts each period separately.
        let max_debt = self.quota.period_seconds * self.bucket.get_rate();
        self.bucket.limit_debt(max_debt, now);
        self.bucket.compute_ready_time(0.0, now)
    }
}

fn read_cpu_time() -> Duration {
    (clock_gettime(ClockId::ProcessCPUTime).try_into()).expect("CPU time is not negative")
}

/// Returns how many cores' time the process may use, if a quota limits that.
pub(crate) fn read_core_quota() -> Option<f64> {
    read_lowest_quota(&list_cgroup_directories("cpu")).map(|quota| quota.core_count)
}

fn read_lowest_quota(directories: &[PathBuf]) -> Option<Quota> {
    (directories.iter())
        .filter_map(|directory| read_quota(directory))
        .min_by(|a, b| a.core_count.total_cmp(&b.core_count))
}

fn read_quota(directory: &Path) -> Option<Quota> {
    let [quota_micros, period_micros] = read_numbers(&directory.join("cpu.max")).or_else(|| {
        let [quota_micros] = read_numbers(&directory.join("cpu.cfs_quota_us"))?;
        let [period_micros] = read_numbers(&directory.join("cpu.cfs_period_us"))?;
        Some([quota_micros, period_micros])
    })?;
    Some(Quota {
        core_count: quota_micros as f64 / period_micros as f64,
        period_seconds: period_micros as f64 / 1e6,
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);

    #[test]
    fn the_lowest_quota_of_either_cgroup_version_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("half/cpu.max", "50000 100000\n"),
            ("unlimited/cpu.max", "max 100000\n"),
            ("quarter/cpu.cfs_quota_us", "5000\n"),
            ("quarter/cpu.cfs_period_us", "20000\n"),
            ("unlimited/cpu.cfs_quota_us", "-1\n"),
            ("unlimited/cpu.cfs_period_us", "100000\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        for (names, expected) in [
            (["unlimited", "half"], Some((0.5, 0.1))),
            (["half", "quarter"], Some((0.25, 0.02))),
            (["unlimited", "absent"], None),
        ] {
            let quota = read_lowest_quota(&names.map(|name| root.path().join(name)));
            let actual = quota.map(|quota| (quota.core_count, quota.period_seconds));
            assert_eq!(actual, expected, "{names:?}");
        }
    }

    #[test]
    fn endless_bulk_uses_most_of_each_periods_quota_and_never_all() {
        const ROUND_CPU_TIME: Duration = Duration::from_micros(500);

        let quota = Quota {
            core_count: 0.1,
            period_seconds: PERIOD.as_secs_f64(),
        };
        let (created_at, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut budget = CpuBudget::new(quota, cpu_time, created_at);
        // Idle time must not permit a burst.
        let mut now = created_at + 10 * PERIOD;
        for period_index in 11..20 {
            let initial_cpu_time = cpu_time;
            while now < created_at + period_index * PERIOD {
                cpu_time += ROUND_CPU_TIME;
                now = budget.charge_cpu_time(cpu_time, now + ROUND_CPU_TIME);
            }
            let core_count = (cpu_time - initial_cpu_time).div_duration_f64(PERIOD);
            assert!((0.07..0.1).contains(&core_count), "{core_count} cores");
        }
    }
}
