//! CPU time, memory and metrics of the daemons.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::Duration;

use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use procfs::FromRead;
use procfs::net::InterfaceDeviceStatus;

use crate::network::{Host, UPLINK_DEVICE};
use crate::records::ProcessRecords;
use crate::timeline::Clock;

/// Measures each process, given by host and process ID, over `period`. Blocks the calling thread.
///
/// A process that exits before the end of `period` has no entry in the result.
pub fn measure_processes(
    processes: &[(&Host, u32)],
    clock: Clock,
    period: Range<Duration>,
) -> BTreeMap<String, ProcessRecords> {
    let [initial_readings, final_readings] = [period.start, period.end].map(|time| {
        clock.block_until(time);
        processes
            .iter()
            .map(|&(host, pid)| (read_cpu_time(pid), read_uplink_bytes(host)))
            .collect::<Vec<_>>()
    });
    let measure_process = |(index, &(host, pid)): (usize, &(&Host, u32))| {
        let (initial_time, initial_bytes) = initial_readings[index];
        let (final_time, final_bytes) = final_readings[index];
        let mut records = ProcessRecords {
            cpu_time: final_time?.checked_sub(initial_time?)?,
            uplink_bytes: final_bytes
                .zip(initial_bytes)
                .map(|(end, start)| end - start),
            peak_rss_bytes: read_status_value(pid, "VmHWM:")? * 1024,
            metrics: super::fetch_metrics(host).0,
        };
        records
            .metrics
            .retain(|series, value| !series.contains("_bucket{") && value.is_finite());
        Some((host.node.name.clone(), records))
    };
    processes
        .iter()
        .enumerate()
        .filter_map(measure_process)
        .collect()
}

fn read_uplink_bytes(host: &Host) -> Option<u64> {
    let read_devices = || {
        Ok(InterfaceDeviceStatus::from_file(
            "/proc/thread-self/net/dev",
        )?)
    };
    let devices = host.get_link()?.router.enter(read_devices).ok()?;
    Some(devices.0.get(UPLINK_DEVICE)?.sent_bytes)
}

/// Returns the user plus system time of all threads.
pub fn read_cpu_time(pid: u32) -> Option<Duration> {
    let clock_id = clock_getcpuclockid(Pid::from_raw(pid as i32)).ok()?;
    clock_id.now().ok().map(Duration::from)
}

/// Returns the number after `label` in the process's status file, where sizes are in KiB.
pub fn read_status_value(pid: u32, label: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let (_, remainder) = status.split_once(label)?;
    remainder.split_whitespace().next()?.parse().ok()
}
