//! The load of the machine itself, which shows whether a run was short of CPU.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sched::sched_getaffinity;
use nix::unistd::Pid;
use procfs::{CpuTime, Current, CurrentSI, KernelStats, Meminfo};

use crate::records::{CpuTimes, MachineRecords};
use crate::timeline::Clock;

/// The counters of the CPUs that the run may use.
#[derive(Clone)]
pub struct CpuReading {
    time: Instant,
    cpus: Vec<CpuTime>,
}

impl CpuReading {
    pub fn read_counters() -> Result<Self> {
        let affinity = sched_getaffinity(Pid::this())?;
        let cpus = KernelStats::current()?.cpu_time.into_iter().enumerate();
        let cpus = cpus.filter(|(index, _)| affinity.is_set(*index) == Ok(true));
        Ok(Self {
            time: Instant::now(),
            cpus: cpus.map(|(_, cpu)| cpu).collect(),
        })
    }

    /// The kernel measures idle time exactly, but samples busy time at ticks, which misses short bursts.
    /// So the samples only divide the busy time between user and kernel.
    pub fn compute_times_since(&self, earlier: &Self) -> CpuTimes {
        let compute_mean = |get_counter: fn(&CpuTime) -> Option<Duration>| {
            let [end, start] = [self, earlier].map(|reading| {
                reading
                    .cpus
                    .iter()
                    .filter_map(get_counter)
                    .sum::<Duration>()
            });
            end.saturating_sub(start).as_secs_f64() / self.cpus.len() as f64
        };
        let elapsed = (self.time - earlier.time).as_secs_f64();
        let idle = compute_mean(|cpu| Some(cpu.idle_duration()));
        let disk = compute_mean(CpuTime::iowait_duration);
        let steal = compute_mean(CpuTime::steal_duration);
        let user = compute_mean(|cpu| Some(cpu.user_duration() + cpu.nice_duration()));
        let kernel = compute_mean(|cpu| Some(cpu.system_duration()))
            + compute_mean(CpuTime::irq_duration)
            + compute_mean(CpuTime::softirq_duration);
        let scale = (elapsed - idle - disk - steal).max(0.0) / (user + kernel).max(f64::EPSILON);
        CpuTimes {
            elapsed,
            user: scale * user,
            kernel: scale * kernel,
            disk,
            steal,
            idle,
        }
    }
}

/// Samples the CPUs once a second until the end of `loaded`. Blocks the calling thread.
pub fn measure_machine(clock: Clock, loaded: Range<Duration>) -> Result<MachineRecords> {
    let mut records = MachineRecords::default();
    let mut previous = CpuReading::read_counters()?;
    let mut before_load = previous.clone();
    for time in (1..=loaded.end.as_secs()).map(Duration::from_secs) {
        clock.block_until(time);
        let reading = CpuReading::read_counters()?;
        let times = reading.compute_times_since(&previous);
        let load = 1.0 - (times.idle + times.disk) / times.elapsed;
        records.cpu_loads.push(load.max(0.0) as f32);
        (records.steal_shares).push((times.steal / times.elapsed) as f32);
        if time <= loaded.start {
            before_load = reading.clone();
        }
        previous = reading;
    }
    records.cpu_count = previous.cpus.len();
    records.loaded_times = previous.compute_times_since(&before_load);
    let memory = Meminfo::current()?;
    records.used_memory_bytes = memory.mem_total - memory.mem_available.unwrap_or_default();
    Ok(records)
}
