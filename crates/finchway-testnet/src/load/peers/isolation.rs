//! Gives the relay CPUs of its own, so that the peers neither delay it nor evict its caches.

use std::fs;

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const CALLING_THREAD: Pid = Pid::from_raw(0);

/// Runs `start_relay` on a quarter of the available CPUs, which the new process inherits, and then
/// moves this process and those of `other_pids` to the others. A single CPU is shared.
pub fn start_isolated(other_pids: &[u32], start_relay: impl FnOnce() -> Result<()>) -> Result<()> {
    let affinity = sched_getaffinity(CALLING_THREAD)?;
    let cpus: Vec<_> = (0..CpuSet::count())
        .filter(|&cpu| affinity.is_set(cpu) == Ok(true))
        .collect();
    let own_count = cpus.len() - (cpus.len() / 4).max(1);
    set_affinity(CALLING_THREAD, &cpus[own_count..])?;
    start_relay()?;
    for pid in other_pids.iter().copied().chain([std::process::id()]) {
        for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread_id = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            // The thread may have exited since it was listed.
            let _ = set_affinity(thread_id, &cpus[..own_count.max(1)]);
        }
    }
    Ok(())
}

fn set_affinity(thread_id: Pid, cpus: &[usize]) -> nix::Result<()> {
    let mut affinity = CpuSet::new();
    cpus.iter().try_for_each(|&cpu| affinity.set(cpu))?;
    sched_setaffinity(thread_id, &affinity)
}
