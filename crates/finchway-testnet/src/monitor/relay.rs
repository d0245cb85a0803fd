//! Follows the resource use of the one relay that emulated peers put under load.

use std::time::Duration;

use super::process::{read_cpu_time, read_status_value};
use crate::network::Host;
use crate::records::RelaySample;
use crate::timeline::Clock;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Samples the relay until `end_time`, or until it exits. Blocks the calling thread.
pub fn sample_relay(host: &Host, pid: u32, clock: Clock, end_time: Duration) -> Vec<RelaySample> {
    let times = (0..).map(|index| SAMPLE_INTERVAL * index);
    let samples = times.take_while(|&time| time < end_time).map_while(|time| {
        clock.block_until(time);
        let metrics = super::fetch_metrics(host);
        let get_metric = |name: &str| metrics.sum_samples(&format!("finchway_{name}"));
        Some(RelaySample {
            time: clock.now(),
            cpu_time: read_cpu_time(pid)?,
            rss_bytes: read_status_value(pid, "VmRSS:")? * 1024,
            thread_count: read_status_value(pid, "Threads:")?,
            link_count: get_metric("links_open"),
            circuit_count: get_metric("circuits_open"),
            relayed_bytes: get_metric("relayed_bytes_total"),
            write_count: get_metric("socket_writes_total"),
            tcp_info_read_count: get_metric("tcp_info_reads_total"),
            heartbeat_count: get_metric("heartbeats_total"),
        })
    });
    samples.collect()
}
