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
    let mut records = MachineRecords::default();
    let mut previous = (clock.now(), read_cpu_times()?.1);
    for second in 1..=end_time.as_secs() {
        clock.block_until(Duration::from_secs(second));
        let (time, (cpu_count, totals)) = (clock.now(), read_cpu_times()?);
        let [idle_share, steal_share] = [0, 1].map(|index| {
            totals[index]
                .saturating_sub(previous.1[index])
                .div_duration_f32((time - previous.0) * cpu_count as u32)
        });
        records.cpu_count = cpu_count;
        records.cpu_loads.push((1.0 - idle_share).max(0.0));
        records.steal_shares.push(steal_share);
        previous = (time, totals);
    }
    let memory = Meminfo::current()?;
    records.used_memory_bytes = memory.mem_total - memory.mem_available.unwrap_or_default();
    Ok(records)
}

/// Returns the number of usable CPUs, and their total idle and steal time.
///
/// The kernel measures idle time exactly, but samples busy time at ticks, which misses short bursts.
fn read_cpu_times() -> Result<(usize, [Duration; 2])> {
    let affinity = sched_getaffinity(Pid::this())?;
    let cpus = KernelStats::current()?.cpu_time.into_iter().enumerate();
    let (mut cpu_count, mut totals) = (0, [Duration::ZERO; 2]);
    for (_, cpu) in cpus.filter(|(index, _)| affinity.is_set(*index) == Ok(true)) {
        cpu_count += 1;
        totals[0] += cpu.idle_duration() + cpu.iowait_duration().unwrap_or_default();
        totals[1] += cpu.steal_duration().unwrap_or_default();
    }
    Ok((cpu_count, totals))
}
