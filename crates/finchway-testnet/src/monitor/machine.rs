//! The load of the machine itself, which shows whether a run was short of CPU.

use std::time::Duration;

use anyhow::Result;
use nix::sched::sched_getaffinity;
use nix::unistd::Pid;
use procfs::{Current, CurrentSI, KernelStats, Meminfo};

use crate::records::MachineRecords;
use crate::timeline::Clock;

/// Samples the CPUs that the run may use once a second until `end_time`. Blocks the calling thread.
pub fn measure_machine(clock: Clock, end_time: Duration) -> Result<MachineRecords> {
    let idle_times = read_idle_times()?;
    let cpu_count = idle_times.len();
    let mut previous: (_, Duration) = (clock.now(), idle_times.iter().sum());
    let mut cpu_loads = Vec::new();
    for second in 1..=end_time.as_secs() {
        clock.block_until(Duration::from_secs(second));
        let (time, idle_time) = (clock.now(), read_idle_times()?.iter().sum::<Duration>());
        let available_time = (time - previous.0) * cpu_count as u32;
        let idle_share = idle_time
            .saturating_sub(previous.1)
            .div_duration_f32(available_time);
        cpu_loads.push((1.0 - idle_share).max(0.0));
        previous = (time, idle_time);
    }
    let memory = Meminfo::current()?;
    Ok(MachineRecords {
        cpu_count,
        cpu_loads,
        used_memory_bytes: memory.mem_total - memory.mem_available.unwrap_or_default(),
    })
}

/// The kernel measures idle time exactly, but samples busy time at ticks, which misses short bursts.
fn read_idle_times() -> Result<Vec<Duration>> {
    let affinity = sched_getaffinity(Pid::this())?;
    let cpus = KernelStats::current()?.cpu_time.into_iter().enumerate();
    Ok(cpus
        .filter(|(index, _)| affinity.is_set(*index) == Ok(true))
        .map(|(_, cpu)| cpu.idle_duration() + cpu.iowait_duration().unwrap_or_default())
        .collect())
}
